"""The tuned constants of the moment test and of the marks. `family/parameters.py` has all others.

A change here can change a test or a graph, so it needs a new `TEST_CODE_VERSION`.
"""

# Evidence. Records hold no threshold, so choices made inside a record use these fixed z-scores.

# An estimate beyond this z-score is worth acting on, where a mistake costs little.
NOTABLE_Z = 3.0
# An estimate beyond this z-score is credible, also as the largest of thousands.
CREDIBLE_Z = 4.5

# Features

# A feature with less of its variance left than this is a function of other features, apart from rounding.
MIN_RESIDUAL_VARIANCE = 0.005
# A polynomial with no larger correlation than this biases a test by its square, which is negligible.
NEGLIGIBLE_CORRELATION = 0.01
# The pivot of a conditioner is at least this many times its error, which division would otherwise amplify.
RIDGE_RATIO = 10.0

# The bias bound

# The curvature of a variable that is not jointly normal with the others, besides its skewness.
BASE_CURVATURE = 0.4
# Two conditioners interact in X and in Y, also through mediators, which additive regressions leave.
INTERACTION_WEIGHT = 0.35
# The error of a pair's covariance, for each standard deviation by which selection moves its means.
SELECTION_WEIGHT = 0.11
# Selection moves the polynomials of a variable this many times as far as its mean.
NONLINEAR_RATIO = 3.0
# The share of a continuous conditioner's linear effect that lies beyond its clipped range.
TAIL_WEIGHT = 0.005
# A variable is irregular if its degrees above 3 explain this many times as much of another as the lower ones.
MIN_IRREGULAR_RATIO = 0.5
# Above this ratio, half of MIN_PROPOSED_EFFECT is a large enough correlation of those degrees.
MIN_DOMINANT_RATIO = 4.0

# Missing values

# Covariances are corrected if a variable's records shift another's mean by this many standard deviations.
MIN_SELECTIVE_SHIFT = 0.05
# Variables whose masks correlate this much are recorded together.
MIN_PANEL_CORRELATION = 0.6
# With less of an anchor's variance than this among the selected records, it cannot be extrapolated.
MIN_SELECTED_VARIANCE = 0.4
# Among the selected records, the mean of rate * (1 - rate), relative to its value at their mean rate.
RATE_VARIANCE_RATIO = 0.7

# Combining sites

# A sum of many squared estimates exposes any error in their variances, so they may be this much too low.
VARIANCE_TOLERANCE = 0.25
# A site is left out if the effect elsewhere is credibly under this share of its own.
OUTLIER_RATIO = 0.5
# No site is left out if a second one credibly shows this share of its effect.
SECOND_SITE_RATIO = 0.1

# Replication at the sites. `moment/replication.py` has the two models that these constants define.

# A site shows an effect from this z-score beyond its bias bound.
SITE_Z = 3.5
# The bias of a site's estimate has about this share of its bound as its deviation.
SITE_BIAS_SHARE = 0.5
# Sites whose errors are below this have about equal weights, so that the largest site does not decide.
EFFECT_FLOOR = 0.01
# The direction of an effect has the cells above this chi-square at the leading site.
MIN_CELL_CHI_SQUARE = 4.0
# The sites' estimates describe the effect if this much of that chi-square is in cells that most sites have.
MIN_SHARED_FRACTION = 0.5
# A site takes part if it has the cells with this share of the squared effect of the leading site.
MIN_PROJECTED_SHARE = 0.8
# Without an edge, one of these shares of the sites has no effect.
NULL_SITE_SHARES = (0.5, 0.7, 0.85)
# The deviations of those sites' effects and of the other sites', relative to the shown effect.
NULL_VARIATION, SHOWN_VARIATION = 0.05, 0.5
# Of the sites that show an effect without an edge, this share has the opposite sign.
OPPOSITE_SIGN_SHARE = 0.1
# With an edge, the sites' effects have one of these relative deviations, apart from a share of outliers.
EDGE_VARIATIONS, OUTLIER_SITE_SHARE = (0.1, 0.25, 0.45, 0.9), 0.03
# Stored odds lie between this and its reciprocal.
MAX_ODDS = 1e9

# The search

# Pooled correlations propose an edge above this partial correlation. Tests find the weaker ones.
MIN_PROPOSED_EFFECT = 0.04
# A variable's quadratic feature takes part if it correlates this much with another variable, as in a U-shape.
MIN_CURVED_CORRELATION = 0.2
# A proposed edge also needs this many standard errors, because conditioning amplifies those.
PROPOSAL_Z = 8.0
# A fact must be this many times as likely as a cancellation, and as strong as a fact that contradicts it.
CONFLICT_RATIO = 2.0
# A variable with less of its variance left than this, given a few others, is named in the notes.
MAX_DETERMINED_VARIANCE = 0.02
# A mark or an `adjacent` edge needs this share of the replicates.
MIN_SUPPORT = 0.8
REPLICATE_COUNT = 20
