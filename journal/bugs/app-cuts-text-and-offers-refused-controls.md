# The app cut long text, and offered controls that were then refused

**Found by** an independent test, by a model.

**Symptom.** A name of 120 characters made the table of variables 1,829 pixels wide, and an event's totals left the panel by up to 148 pixels. A viewer was offered a fit's price and Cancel, and an analyst the cancellation of another's search.
The forms offered a continuous variable under "In each level of", an odds ratio for an event, and an event as groups. A variable's panel called an event binary.

**Cause.** Those cells could not wrap. The pages knew neither the user nor a variable's declared type.

**Fix.** The cells wrap. The app reads the identity once, and the graph's view states each variable's declared type and whether it can define groups, by the rule that refuses the request.
Cancel on a scheduled search [was fixed later](app-offers-cancel-of-scheduled-search.md). A node of the drawing still shortens a long name, which its panel shows whole.

**Test.** `tests/web/test_offered_controls.py`.
