"""What a site releases: the computation, layout and checks of each kind of answer."""
