"""Withdraws the claims that other tests of the same pair contradict. Such a pair becomes unresolved.

A test can find a true edge independent because its set cancels the edge, leaves an end no variance, or leaves
only sites without power. See journal/bugs/separation-without-power.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.determinism import measure_residual_variance
from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.checks.interactions import check_interactions
from fedcausal.discovery.checks.omissions import check_omissions
from fedcausal.discovery.orientation.facts import find_rival_edges
from fedcausal.discovery.orientation.marks import ARROW, TAIL, Graph
from fedcausal.discovery.sets import (
    Sets,
    convert_to_rows,
    count_members,
    create_singletons,
    find_members,
)
from fedcausal.discovery.skeleton.state import (
    Problem,
    Request,
    Skeleton,
    Steps,
    create_outcomes,
    list_pairs,
    order_pairs,
    request_tests,
    select_least,
)
from fedcausal.graph.bitsets import compute_closure, pack_words, unpack_words
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    MAX_BIAS_LOG_ODDS,
    MAX_CHANCE_CANCELLATION,
    MAX_EXCUSED_LOG_ODDS,
    MAX_PROPOSED_BOUND,
    MAX_RIVAL_CANCELLATION,
    MAX_SUM_RESIDUAL_VARIANCE,
    MAX_UNDETECTED_LOG_ODDS,
    MIN_COPY_CORRELATION,
    MIN_SUBSTITUTE_CORRELATION,
    NEGLIGIBLE_CORRELATION,
    NOTABLE_Z,
    POWER_LOSS_RATIO,
)
from fedcausal.protocol.tester import Method, TestOutcomes, Verdict, create_batch

_MAX_REPLACEMENT_COUNT = 3


def withdraw_claims(
    skeleton: Skeleton,
    is_parent: NDArray[np.bool_],
    graph: Graph,
    rivals: Sequence[Skeleton],
) -> Steps[None]:
    """`is_parent` and `graph` are those of the draft."""
    x, y = list_pairs(skeleton.is_separated & (skeleton.weakest.methods == Method.MOMENT))
    parents = pack_words(is_parent)
    _check_left_out_sites(skeleton, x, y)
    _check_selectors(skeleton, graph)
    yield from _check_derived_variables(skeleton, parents)
    yield from _check_substitutes(skeleton, np.append(x, y), np.append(y, x))
    yield from _check_lost_sites(skeleton, x, y)
    _check_bounds(skeleton, x, y)
    yield from _check_parents(skeleton, parents)
    yield from _check_sparse_causes(skeleton, graph)
    _check_irregular_causes(skeleton)
    check_omissions(skeleton, graph)
    yield from check_interactions(skeleton)
    _check_undeclared_subgroups(skeleton)
    _check_subgroup_conditioners(skeleton, graph)
    yield from _check_rivals(skeleton, graph, rivals)
    _check_exchangeable_inputs(skeleton)
    _check_determined_ends(skeleton)
    skeleton.restore_doubted_pairs()


def replace_imprecise_separators(
    skeleton: Skeleton, is_parent: NDArray[np.bool_]
) -> Steps[NDArray[np.bool_]]:
    """Look for a tighter test of each pair whose separation would be withdrawn for a lack of power.

    A member that the pair does not need can cost sites, records or variance. Return the changed pairs x < y.
    """
    x, y = list_pairs(skeleton.is_separated & (skeleton.weakest.methods == Method.MOMENT))
    yield from _check_substitutes(skeleton, np.append(x, y), np.append(y, x))
    yield from _check_lost_sites(skeleton, x, y)
    _check_bounds(skeleton, x, y)
    _check_determined_ends(skeleton)
    x, y = np.nonzero(skeleton.is_separated & (skeleton.first_reasons != UnresolvedReason.NONE))
    skeleton.clear_findings()
    parents, is_replaced = pack_words(is_parent), np.zeros_like(skeleton.is_edge)
    # A derived variable's parents fix it, so the parents of its main input replace that input.
    for variable in skeleton.problem.knowledge.inputs:
        chain = _list_main_inputs(skeleton, variable)
        is_cause = np.asarray(is_parent[chain].any(axis=0, keepdims=True))
        is_cause[:, chain] = False
        parents[variable] = pack_words(is_cause)[0]
    for _ in range(_MAX_REPLACEMENT_COUNT):
        separators, separations = skeleton.weakest.get_tests(x, y)
        # An earlier neighbour may lower the bias bound. It is not added where it could cancel an effect.
        is_added = skeleton.positions < np.maximum(skeleton.positions[x], skeleton.positions[y])[:, None]
        is_added &= skeleton.is_edge[x] | skeleton.is_edge[y]
        is_added &= (separations.effect < NOTABLE_Z * separations.error)[:, None]
        is_added &= (separations.bias > CREDIBLE_Z * separations.error)[:, None]
        rows, members = np.nonzero(unpack_words(separators, len(is_parent)) | is_added)
        sets = separators[rows] ^ create_singletons(members, skeleton.problem.word_count)
        sets = np.vstack((sets, parents[x], parents[y], parents[x] | parents[y]))
        rows = np.append(rows, np.tile(np.arange(len(x)), 3))
        is_determined = skeleton.find_determined(x, separators) | skeleton.find_determined(y, separators)
        x, y, limits = x[rows], y[rows], np.where(is_determined, 1, separations.effect_upper)[rows]
        sets = _restrict_sets(skeleton, x, y, sets)
        outcomes = yield from _run_tests(skeleton, x, y, sets)
        is_tighter = (outcomes.verdict == Verdict.INDEPENDENT) & (outcomes.effect_upper < limits)
        is_tighter &= ~(skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets))
        # A pair's first measured test needs only to pass `withdraw_claims`, like any other separation.
        is_tighter &= (outcomes.effect < NOTABLE_Z * outcomes.error) | is_determined[rows]
        rows = np.flatnonzero(is_tighter & ~outcomes.site_specific)
        rows = rows[select_least(x[rows], y[rows], outcomes.effect_upper[rows])]
        x, y = x[rows], y[rows]
        skeleton.weakest.store_tests(x, y, sets[rows], outcomes.select_rows(rows))
        is_replaced[x, y] = True
    return is_replaced


def _restrict_sets(skeleton: Skeleton, x: Indices, y: Indices, sets: Sets) -> Sets:
    problem = skeleton.problem
    ends = create_singletons(x, problem.word_count) | create_singletons(y, problem.word_count)
    return problem.coverage.restrict_sets(x, y, sets & ~ends)


def _run_tests(skeleton: Skeleton, x: Indices, y: Indices, sets: Sets) -> Steps[TestOutcomes]:
    """Test each pair given the part of its set that a site holds. A set past `max_depth` is untestable."""
    problem, outcomes = skeleton.problem, create_outcomes(len(x))
    sets = _restrict_sets(skeleton, x, y, sets)
    rows = np.flatnonzero(count_members(sets) <= problem.max_depth)
    outcomes.store_rows((rows,), (yield request_tests(x[rows], y[rows], sets[rows], "separators")))
    return outcomes


def _check_left_out_sites(skeleton: Skeleton, x: Indices, y: Indices) -> None:
    """Correlations shrink with prevalence, so other sites can seem to contradict a shared effect."""
    outcomes, is_discrete = skeleton.weakest.get_tests(x, y)[1], skeleton.problem.is_discrete
    rows = outcomes.site_specific & (is_discrete[x] | is_discrete[y] | outcomes.is_significant)
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.ONE_SITE)


def _check_selectors(skeleton: Skeleton, graph: Graph) -> None:
    """A subgroup's variable has no value outside it, so its effects cannot be told from its selector's."""
    knowledge = skeleton.problem.knowledge
    for selector, member in np.argwhere(knowledge.is_declared).tolist():
        if member not in knowledge.inputs:
            is_effect = skeleton.is_edge[member] & (graph.marks[:, member] != ARROW)
            y = np.flatnonzero(is_effect & skeleton.is_separated[selector])
            x = np.full_like(y, selector)
            rows = find_members(skeleton.weakest.get_tests(x, y)[0], np.full_like(y, member))
            skeleton.add_findings(x[rows], y[rows], UnresolvedReason.SUBSTITUTE, member)


def _list_main_inputs(skeleton: Skeleton, variable: int) -> list[int]:
    """Return `variable`, the input that it depends on most, and so on while that is derived."""
    chain, problem = [variable], skeleton.problem
    while chain[-1] in problem.knowledge.inputs:
        candidates = problem.knowledge.inputs[chain[-1]]
        chain.append(int(candidates[problem.marginals.effect[chain[-1], candidates].argmax()]))
    return chain


def _check_derived_variables(skeleton: Skeleton, parents: Sets) -> Steps[None]:
    """Its inputs fix a derived variable, so a test given them shows nothing about its effects.

    Test it without its main input instead. Where it can stand in for that input, doubt the input's edge too.
    """
    problem, inputs = skeleton.problem, skeleton.problem.knowledge.inputs
    for variable in inputs:
        chain = _list_main_inputs(skeleton, variable)
        is_input = problem.knowledge.is_declared[:, chain[:-1]].any(axis=1)
        y = np.flatnonzero(
            skeleton.is_separated[variable] & problem.knowledge.may_precede[variable] & ~is_input
        )
        x, singletons = np.full_like(y, variable), create_singletons(np.array(chain), problem.word_count)
        sets = skeleton.weakest.get_tests(x, y)[0]
        sets = (sets | parents[y] | np.bitwise_or.reduce(parents[chain])) & ~np.bitwise_or.reduce(singletons)
        outcomes = yield from _run_tests(skeleton, x, y, sets)
        rows = np.flatnonzero(outcomes.verdict == Verdict.DEPENDENT)
        if len(inputs[variable]) > 1 and not problem.is_discrete[variable]:
            # An effect of the derived variable would also show without its other inputs.
            others = np.bitwise_or.reduce(create_singletons(inputs[variable], problem.word_count))
            reverse = yield from _run_tests(skeleton, x[rows], y[rows], sets[rows] & ~others | singletons[1])
            is_imprecise = reverse.effect_upper > MAX_CHANCE_CANCELLATION / 2 * outcomes.effect[rows]
            rows = rows[is_imprecise | reverse.is_significant]
        x, y, sets = x[rows], y[rows], sets[rows] | singletons[0]
        skeleton.add_findings(x, y, UnresolvedReason.SUBSTITUTE, chain[1])
        for member in chain[1:]:
            rows = np.flatnonzero(skeleton.is_edge[member, y])
            members = np.full_like(rows, member)
            exchanged = yield from _run_tests(skeleton, members, y[rows], sets[rows])
            rows = rows[exchanged.verdict != Verdict.DEPENDENT]
            skeleton.add_findings(members[: len(rows)], y[rows], UnresolvedReason.SUBSTITUTE, variable)
        yield from _check_derived_copy(skeleton, variable, chain[1])


def _check_derived_copy(skeleton: Skeleton, variable: int, main_input: int) -> Steps[None]:
    """A derived variable that fixes its input, such as a copy in another unit, shares all of its edges."""
    y = np.flatnonzero(skeleton.is_edge[variable] & skeleton.is_edge[main_input])
    x, variables = np.full_like(y, main_input), np.full_like(y, variable)
    outcomes = yield from _run_tests(
        skeleton, x, y, create_singletons(variables, skeleton.problem.word_count)
    )
    rows = outcomes.verdict >= Verdict.INCONCLUSIVE
    skeleton.add_findings(variables[rows], y[rows], UnresolvedReason.SUBSTITUTE, main_input)


def _is_invertible(problem: Problem, variable: int) -> bool:
    """Return whether the derived `variable` and all but one of its inputs nearly fix the last input.

    A flag or a coarse grade does not. A discrete sum has more levels than each input, or is linear in them.
    """
    inputs = problem.knowledge.inputs[variable]
    counts = problem.level_counts[inputs]
    return bool(
        not problem.is_discrete[variable]
        or ((counts > 0) & (counts < problem.level_counts[variable])).all()
        or measure_residual_variance(problem.correlations, variable, inputs) < MAX_SUM_RESIDUAL_VARIANCE
    )


def _check_exchangeable_inputs(skeleton: Skeleton) -> None:
    """Its inputs explain any effect of a derived variable, so one of them must be separated from that effect.

    Among an invertible one and its inputs, all but any one explain an effect equally well. So none of their
    pairs is decided by a separation of an input that its separator and the effect's neighbours fix.
    """
    problem, is_doubted = (
        skeleton.problem,
        (skeleton.first_reasons + skeleton.first_reasons.T) != UnresolvedReason.NONE,
    )
    for variable, inputs in problem.knowledge.inputs.items():
        if len(inputs) < 2:
            continue
        members, is_invertible = np.append(variable, inputs), _is_invertible(problem, variable)
        is_open = skeleton.is_edge[members] | is_doubted[members]
        y = np.flatnonzero(is_open[0] & problem.knowledge.may_precede[variable])
        for index, member in enumerate(inputs.tolist(), start=1):
            sets = skeleton.weakest.get_tests(np.full_like(y, member), y)[0]
            is_given = unpack_words(sets, len(is_doubted))
            is_fixed = (is_given | skeleton.is_edge[y])[:, members].sum(axis=1) == len(inputs)
            y = y[is_open[index, y] | is_invertible & is_fixed & is_given[:, variable]]
        skeleton.add_findings(np.full_like(y, variable), y, UnresolvedReason.SUBSTITUTE, int(inputs[0]))
        # An input is an ancestor of the effect on either path, so its facts stay valid.
        for member in inputs.tolist() if is_invertible else ():
            skeleton.add_findings(np.full_like(y, member), y, UnresolvedReason.DERIVED_PATH, variable)


def _check_determined_ends(skeleton: Skeleton) -> None:
    """Given its inputs, a derived variable is independent of everything, including its own effects."""
    knowledge = skeleton.problem.knowledge
    is_derived = np.isin(np.arange(len(skeleton.is_edge)), list(knowledge.inputs))
    may_cause = knowledge.may_precede & ~compute_closure(knowledge.is_required).T
    x, y = np.nonzero(skeleton.is_separated & may_cause & np.outer(is_derived, ~is_derived))
    rows = skeleton.find_determined(x, skeleton.weakest.get_tests(x, y)[0])
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.DETERMINED, x[rows])


def _check_substitutes(skeleton: Skeleton, x: Indices, y: Indices) -> Steps[None]:
    """Examine the member of each separator that x depends on most, such as a marker of x.

    If x and y are dependent without that member, the member must keep more of a dependence on y given x than
    x keeps given the member. Otherwise either of the two may explain y.
    """
    problem, (sets, separations) = skeleton.problem, skeleton.weakest.get_tests(x, y)
    associations = np.where(problem.marginals.verdict == Verdict.DEPENDENT, problem.marginals.effect, 0)
    given = np.pad(convert_to_rows(sets), ((0, 0), (0, 1)), constant_values=-1).astype(np.int64)
    strengths = associations[x[:, None], given] * (given >= 0)
    is_determined = skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets)
    rows = np.flatnonzero((strengths.max(axis=1) > MIN_SUBSTITUTE_CORRELATION) & ~is_determined)
    x, y, members = x[rows], y[rows], given[rows, strengths[rows].argmax(axis=1)]
    sets, limits = sets[rows], (separations.effect + 2 * separations.error)[rows]
    sets ^= create_singletons(members, problem.word_count)
    without = yield from _run_tests(skeleton, x, y, sets)
    rows = np.flatnonzero(without.verdict == Verdict.DEPENDENT)
    x, y, members = x[rows], y[rows], members[rows]
    # Beside a near copy, a separation can have a bound as large as much of that dependence.
    uppers = skeleton.weakest.get_tests(x, y)[1].effect_upper
    is_imprecise = uppers > without.effect[rows] / 4
    is_imprecise &= associations[x, members] > MIN_COPY_CORRELATION
    # A variable that is derived from x leaves it little variance, which may cancel a cause of x.
    is_derived = problem.knowledge.is_declared[x, members] & np.isin(members, list(problem.knowledge.inputs))
    is_derived &= ~problem.is_discrete[members] & (associations[x, members] > MIN_COPY_CORRELATION)
    is_derived &= uppers > MAX_CHANCE_CANCELLATION / 2 * without.effect[rows]
    sets, effects = sets[rows] | create_singletons(x, problem.word_count), without.effect[rows]
    exchanged = yield from _run_tests(skeleton, members, y, sets)
    rows = (exchanged.verdict != Verdict.DEPENDENT) & ((exchanged.effect < limits[rows]) | is_imprecise)
    # A threshold flag is constant given its inputs, so only the separation's precision tells them apart.
    is_flag = problem.is_discrete[members] & skeleton.find_determined(members, sets)
    rows &= ~is_flag | (uppers > effects / 4)
    rows |= is_derived
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.SUBSTITUTE, members[rows])
    rows &= skeleton.is_edge[members, y]
    skeleton.add_findings(members[rows], y[rows], UnresolvedReason.SUBSTITUTE, x[rows])


def _check_lost_sites(skeleton: Skeleton, x: Indices, y: Indices) -> Steps[None]:
    """If members that only some sites hold remove a dependence, those sites must show it without them."""
    problem, sets = skeleton.problem, skeleton.weakest.get_tests(x, y)[0]
    shared = problem.coverage.select_shared_members(x, y, sets)
    is_determined = skeleton.find_determined(x, sets) | skeleton.find_determined(y, sets)
    rows = np.flatnonzero((shared != sets).any(axis=1) & ~is_determined)
    rows = rows[
        (yield from _run_tests(skeleton, x[rows], y[rows], shared[rows])).verdict == Verdict.DEPENDENT
    ]
    x, y, shared, lost = x[rows], y[rows], shared[rows], sets[rows] ^ shared[rows]
    restricted = yield Request(
        create_batch(x, y, convert_to_rows(shared), convert_to_rows(lost)), "separators"
    )
    separations = skeleton.weakest.get_tests(x, y)[1]
    rows = (restricted.verdict != Verdict.DEPENDENT) & (
        restricted.effect < separations.effect + 2 * separations.error
    )
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.LOST_SITES)


def _check_parents(skeleton: Skeleton, parents: Sets) -> Steps[None]:
    """Without an edge, the causes of both ends separate them too. A set that omits one may cancel an edge."""
    x, y = list_pairs(skeleton.is_separated)
    (separators, separations), sets = skeleton.weakest.get_tests(x, y), parents[x] | parents[y]
    outcomes = yield from _run_tests(skeleton, x, y, sets)
    # A hidden cause makes a parent a collider. That is likelier than a cancellation as precise as this.
    limits = MAX_CHANCE_CANCELLATION * outcomes.effect / np.where(separators.any(axis=1), 2, 1)
    rows = (outcomes.verdict == Verdict.DEPENDENT) & (separations.effect_upper > limits)
    # Moments dispute a regression only with a cause that it lacks, and a table only with a common one.
    is_moment, neighbors = skeleton.weakest.methods[x, y] == Method.MOMENT, pack_words(skeleton.is_edge)
    is_table = (skeleton.problem.is_discrete[x] & skeleton.problem.is_discrete[y])[:, None]
    causes = np.where(is_table, neighbors[x] & neighbors[y], neighbors[x] | neighbors[y]) & sets
    lacks_cause = (causes & ~separators).any(axis=1)
    is_larger = is_table[:, 0] & (outcomes.effect > separations.effect + 2 * separations.error)
    is_disputed = lacks_cause & (is_larger | (outcomes.effect_lower > separations.effect_upper))
    # A table has several effects if an end has several pooled features. They do not cancel together.
    has_several = np.diff(skeleton.problem.correlations.starts) > 1
    may_cancel = ~is_moment & ~(is_table[:, 0] & (has_several[x] | has_several[y]))
    is_disputed[may_cancel] |= _find_later_members(skeleton, x[may_cancel], y[may_cancel])
    rows &= is_moment | is_disputed
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.PARENTS)
    rows = is_moment & _find_notable_remainders(skeleton, x, y, outcomes)
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.PARENTS)


def _find_later_members(skeleton: Skeleton, x: Indices, y: Indices) -> NDArray[np.bool_]:
    """Return whether each separator has a likely effect of both ends, which can cancel their edge.

    That is a later variable with a parent that an end is not joined to. Within a clique, any order fits.
    """
    is_later = skeleton.positions > np.maximum(skeleton.positions[x], skeleton.positions[y])[:, None]
    rows, members = np.nonzero(is_later & unpack_words(skeleton.weakest.sets[x, y], len(skeleton.is_edge)))
    is_joined = skeleton.is_proposed | np.eye(len(skeleton.is_edge), dtype=np.bool_)
    is_collider = (skeleton.is_confirmed[members] & ~(is_joined[x[rows]] & is_joined[y[rows]])).any(axis=1)
    return np.isin(np.arange(len(x)), rows[is_collider])


def _find_notable_remainders(
    skeleton: Skeleton, x: Indices, y: Indices, outcomes: TestOutcomes
) -> NDArray[np.bool_]:
    """A small correlation of rare conditions is a large odds ratio: about it over both deviations."""
    products = skeleton.problem.deviations[x] * skeleton.problem.deviations[y]
    is_excused = outcomes.is_significant & (2 * outcomes.effect > outcomes.bias)
    is_excused &= outcomes.effect > MAX_EXCUSED_LOG_ODDS * products
    is_large = (products < 1) & (outcomes.effect > NOTABLE_Z * outcomes.error)
    is_large &= outcomes.effect > MAX_UNDETECTED_LOG_ODDS * products
    return (outcomes.verdict != Verdict.DEPENDENT) & (is_excused | is_large)


def _bound_subgroup_effects(skeleton: Skeleton, x: Indices, y: Indices, outcomes: TestOutcomes) -> Floats:
    """Bound the effect of each pair whose records lack a value only outside a subgroup. Other pairs get 1.

    Such a pair's own covariance has no selection bias, which its unconditional bias bound allows for.
    """
    problem, neighbors = skeleton.problem, pack_words(skeleton.is_edge)
    is_member, is_incomplete = np.zeros_like(problem.is_discrete), problem.omissions.is_incomplete
    for _, is_inside in problem.knowledge.subgroups:
        is_member |= is_inside
    is_complete = (is_member[x] | is_member[y]) & ~(is_incomplete[x] | is_incomplete[y])
    # An open path through a common neighbour could cancel an edge.
    is_complete &= ~(neighbors[x] & neighbors[y] & ~skeleton.weakest.sets[x, y]).any(axis=1)
    biases = np.sqrt(np.maximum(outcomes.bias**2 - problem.marginals.bias[x, y] ** 2, 0))
    return np.where(is_complete, np.maximum(biases, outcomes.effect + NOTABLE_Z * outcomes.error), 1)


def _check_bounds(skeleton: Skeleton, x: Indices, y: Indices) -> None:
    """Additive regressions miss the products in logistic risks, which can cancel a binary pair's edge."""
    problem, outcomes = skeleton.problem, skeleton.weakest.get_tests(x, y)[1]
    first, second = problem.deviations[x], problem.deviations[y]
    is_dependent = problem.marginals.verdict[x, y] == Verdict.DEPENDENT
    rows = (first < 1) & (second < 1) & is_dependent
    rows &= outcomes.bias > np.maximum(NEGLIGIBLE_CORRELATION, CREDIBLE_Z * outcomes.error)
    bounds = np.minimum(outcomes.bias, _bound_subgroup_effects(skeleton, x, y, outcomes))
    rows &= bounds > MAX_BIAS_LOG_ODDS * first * second
    rows |= _find_notable_remainders(skeleton, x, y, outcomes)
    # A set with a common effect can shrink an edge into the bias bound.
    limits = np.maximum(problem.marginals.effect[x, y] / 10, MAX_EXCUSED_LOG_ODDS * first * second)
    rows |= is_dependent & outcomes.is_significant & (outcomes.effect > limits)
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.BOUND)


def _check_rivals(skeleton: Skeleton, graph: Graph, rivals: Sequence[Skeleton]) -> Steps[None]:
    """Two orders can explain the correlations with different edges, each by a cancellation of the other's."""
    own, objections = skeleton.weakest.outcomes, []
    is_gained, is_arrow = np.zeros_like(skeleton.is_edge), graph.marks == ARROW
    for rival in rivals:
        other = rival.weakest.outcomes
        is_shown = rival.is_edge & (other.verdict == Verdict.DEPENDENT) & ~rival.doubtful.is_set
        is_shown &= own.effect_upper > MAX_CHANCE_CANCELLATION * other.effect
        # One cancellation saves one edge, so a rival with one more edge may be the true graph.
        is_tied = rival.is_confirmed.sum() <= skeleton.is_confirmed.sum() + 1
        x, y = list_pairs(find_rival_edges(skeleton, rival))
        children = np.where(rival.positions[x] > rival.positions[y], x, y)
        outcomes = yield from _run_tests(skeleton, x, y, pack_words(rival.is_confirmed)[children])
        rows = (outcomes.verdict == Verdict.DEPENDENT) & (is_tied | (own.effect > 2 * own.error)[x, y])
        # An order represents X --> M <-> Y by an extra edge between X and Y.
        rows &= ~(is_arrow[x] & is_arrow[y] & is_arrow.T[children]).any(axis=1)
        is_shown[x, y] |= rows & (own.effect_upper[x, y] > MAX_RIVAL_CANCELLATION * outcomes.effect)
        objections.append(is_shown)
        # A poor order can cancel a strong edge, so only a rival with as few edges disputes one.
        is_gained |= (
            skeleton.is_edge
            & rival.is_separated
            & ((own.effect < MAX_PROPOSED_BOUND) | is_tied & ~rival.is_proposed)
        )
    is_lost = skeleton.is_separated & np.any(objections, axis=0)
    skeleton.add_findings(*list_pairs(is_lost | is_gained), UnresolvedReason.RIVAL)


def _check_sparse_causes(skeleton: Skeleton, graph: Graph) -> Steps[None]:
    """Doubt an edge that a common neighbour could explain, if too few records have that to test it."""
    problem, (x, y) = skeleton.problem, list_pairs(skeleton.is_edge & ~skeleton.is_required)
    sets, weakest = skeleton.weakest.get_tests(x, y)
    may_cause = skeleton.is_edge & (graph.marks != ARROW)
    rows, members = np.nonzero(skeleton.is_edge[x] & skeleton.is_edge[y] & (may_cause[x] | may_cause[y]))
    first, second = ((ends[rows], members) for ends in (x, y))
    errors, uppers = problem.marginals.error, problem.marginals.effect_upper
    is_open = np.minimum(errors[first], errors[second]) > POWER_LOSS_RATIO * weakest.error[rows]
    is_open &= (uppers[first] * uppers[second] > weakest.effect[rows]) & ~find_members(sets[rows], members)
    rows, members = rows[is_open], members[is_open]
    x, y, sets = x[rows], y[rows], sets[rows] | create_singletons(members, problem.word_count)
    outcomes = yield from _run_tests(skeleton, x, y, sets)
    rows = np.flatnonzero((outcomes.verdict != Verdict.DEPENDENT) & ~outcomes.is_significant)
    skeleton.add_findings(x[rows], y[rows], UnresolvedReason.SPARSE, members[rows])


def _check_irregular_causes(skeleton: Skeleton) -> None:
    """No set blocks the path through a variable whose effects the polynomials cannot represent."""
    for variable in np.flatnonzero(skeleton.problem.is_irregular.any(axis=1)).tolist():
        is_affected = skeleton.problem.is_irregular[variable]
        x, y = list_pairs(skeleton.is_edge & np.outer(is_affected, is_affected))
        skeleton.add_findings(x, y, UnresolvedReason.IRREGULAR, variable)
        # Its other effects show more of its shape than its polynomials do, so they can stand in for it.
        y = np.flatnonzero(is_affected & skeleton.is_separated[variable])
        x = np.full_like(y, variable)
        sets, outcomes = skeleton.weakest.get_tests(x, y)
        counts = count_members(sets & pack_words(is_affected[None]))
        rows = (counts > 0) & (outcomes.effect > 2 * outcomes.error) | (counts > 1)
        # A regression has no polynomials of its ends.
        rows |= (
            skeleton.weakest.methods[order_pairs(x, y)] == Method.ROW_LEVEL
        ) & ~skeleton.problem.is_discrete[x]
        skeleton.add_findings(x[rows], y[rows], UnresolvedReason.BOUND)


def _check_undeclared_subgroups(skeleton: Skeleton) -> None:
    """Two treatments of one sex share the product of sex and each other cause, which leaves a weak edge.

    A condition that occurs at only one level of a common binary variable has a correlation with it that
    their prevalences fix: the root of the product, or of the ratio, of the odds of their rarer levels.
    """
    problem, is_binary = skeleton.problem, skeleton.problem.deviations < 1
    differences = np.sqrt(np.maximum(1 - 4 * problem.deviations**2, 0))
    roots = np.sqrt((1 - differences) / (1 + differences))
    weakest = skeleton.weakest.outcomes
    # The bias bound has the term of such a product, but allows for as little as a tenth of it.
    is_weak = skeleton.is_edge & (weakest.effect < np.maximum(MAX_PROPOSED_BOUND, 10 * weakest.bias))
    # Any other effect of the selector has a smaller such product, if its risk or polynomials are curved.
    is_near_bound = weakest.effect < 2.5 * weakest.bias
    is_near_bound |= is_near_bound.T
    for selector in np.flatnonzero(is_binary & (differences < 0.5)).tolist():
        ratios = problem.marginals.effect[selector] / np.outer([roots[selector], 1 / roots[selector]], roots)
        is_confined = is_binary & (np.abs(ratios - 1) < 0.1).any(axis=0) & skeleton.is_edge[selector]
        is_member = is_confined | problem.knowledge.is_declared[selector]
        is_undeclared = is_confined & ~problem.knowledge.is_declared[selector]
        is_pair = np.outer(is_undeclared, is_member)
        is_pair |= np.outer(is_undeclared, skeleton.is_edge[selector]) & is_near_bound
        # A declared subgroup's variable that depends on `selector` has a product of both selectors.
        for other, is_inside in problem.knowledge.subgroups:
            is_pair |= np.outer(
                is_undeclared & skeleton.is_edge[other], is_inside & skeleton.is_edge[selector]
            )
        skeleton.add_findings(
            *list_pairs(is_weak & (is_pair | is_pair.T)), UnresolvedReason.SUBGROUP, selector
        )


def _check_subgroup_conditioners(skeleton: Skeleton, graph: Graph) -> None:
    """Moments give the variance of a variable over all records, which can differ from that in a subgroup.

    So only a row-level test can adjust an edge within the subgroup for a cause that exists for all records.
    """
    problem = skeleton.problem
    is_dependent = problem.marginals.verdict == Verdict.DEPENDENT
    may_cause = skeleton.is_edge & (graph.marks != ARROW)
    for selector, is_member in problem.knowledge.subgroups:
        is_outside = ~is_member & (np.arange(len(is_member)) != selector)
        x, y = np.nonzero(skeleton.is_edge & np.outer(is_member, is_member) & (graph.marks != TAIL))
        rows, causes = np.nonzero(may_cause[y] & is_dependent[x] & is_dependent[y] & is_outside)
        x, y = x[rows], y[rows]
        rows = np.flatnonzero(~find_members(skeleton.confirming_sets[order_pairs(x, y)], causes))
        skeleton.add_findings(x[rows], y[rows], UnresolvedReason.SUBGROUP_VARIANCE, causes[rows])
