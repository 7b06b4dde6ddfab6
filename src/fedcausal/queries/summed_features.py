"""The records and features that the moments and the profiles sum."""

from collections.abc import Sequence
from dataclasses import dataclass

from fedcausal.ingest.table import CohortTable
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import FeatureMap, build_feature_maps, build_residual_map, compute_max_jump
from fedcausal.queries.follow_up import ResidualTable, find_residuals
from fedcausal.queries.marginal.answer import Marginal, decode_marginals, get_noise_scales


@dataclass(frozen=True)
class SummedFeatures:
    """An outcome with a follow-up is continuous in `table`, `variables` and `maps`: it is its residual."""

    table: CohortTable
    # Each has one entry for each variable of the cohort.
    variables: list[Variable]
    marginals: list[Marginal]
    maps: list[FeatureMap]


def build_summed_features(
    table: CohortTable, dictionary: Dictionary, variable_names: Sequence[str], marginal_answer: Arrays
) -> SummedFeatures:
    variables = list(map(dictionary.get_variable, variable_names))
    marginals = decode_marginals(variables, marginal_answer)
    maps, residuals = build_feature_maps(marginals, marginal_answer), find_residuals(dictionary, marginals)
    max_jump = compute_max_jump(marginals, get_noise_scales(marginal_answer))
    for index, name in enumerate(variable_names):
        if name in residuals:
            variables[index] = Variable(name, "continuous")
            maps[index] = build_residual_map(maps[index], marginals[index], residuals[name], max_jump)
    return SummedFeatures(ResidualTable(table, residuals) if residuals else table, variables, marginals, maps)
