# The app's price did not name the model, and an outage hid a paid fit

**Found by** an independent test, by a model.

**Symptom.** The covariates appeared only after the payment. A network cut left "The cluster does not respond" although the fit finished.

**Cause.** The form printed only the cluster's sentences, and gave up at the first failed poll.

**Fix.** The price starts with the model, and the polls continue through an outage.

**Test.** `test_price_names_the_model_and_the_fit_outlasts_an_outage` in `tests/web/test_repeated_actions.py`.
