"""Which features stand for a variable in a regression answer. They are the same at every site."""

from fedcausal.protocol.dictionary import Variable

# A continuous residual is clipped at this many standard deviations.
RESIDUAL_CLIP = 2.0
MAX_ORDINAL_SPLIT_COUNT = 3


def has_level_features(variable: Variable) -> bool:
    """Return whether a discrete variable has one indicator for each level, or else cumulative splits."""
    return variable.type == "categorical" and len(variable.levels) != 2


def get_ordinal_splits(level_count: int) -> list[int]:
    """Return the levels k whose indicators `level >= k` are the features of a binary or ordinal variable."""
    split_count = min(level_count - 1, MAX_ORDINAL_SPLIT_COUNT)
    return [-(-index * (level_count - 1) // (split_count + 1)) for index in range(1, split_count + 1)]


def get_residual_feature_count(variable: Variable) -> int:
    """A continuous variable has its residual and that residual's magnitude; a discrete one, residuals."""
    if not variable.is_discrete:
        return 2
    if has_level_features(variable):
        return len(variable.levels)
    return len(get_ordinal_splits(len(variable.levels)))
