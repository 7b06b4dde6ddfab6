import pytest

from tests.support.browser import launch_browser


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with launch_browser(tmp_path_factory.mktemp("home")) as browser:
        yield browser
