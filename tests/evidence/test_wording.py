from fedcausal.evidence.wording import describe_mark_support, describe_test
from fedcausal.protocol.graph_document import TestKey, TestSummary
from fedcausal.protocol.settings import Thresholds


def test_only_support_below_the_threshold_is_called_too_little():
    assert "too few" in describe_mark_support("circle", "arrow", 0.75)
    assert "too few" not in describe_mark_support("circle", "arrow", 0.8)


def test_separation_by_declaration_is_not_stated_as_a_measurement():
    test = TestSummary(TestKey("age", "bmi", ("height", "weight")), "independent", 0, 0, 0, 0, 0, 3, 0)
    sentence = describe_test(test, Thresholds())
    assert "derives" in sentence and "0 records" not in sentence
