"""The tuned constants of the update rule. journal/information-filter.md says how they were found.

A rate is per time scale. A pair is (value in a field of about 16,000 parameters, exponent of the
field's relative size). An *SNR* (signal-to-noise ratio) is a
window's expected frauds over its noise's deviation.
"""

# How weights are assumed to change. `field_priors` replaces the first two by its estimates.
INITIAL_VARIANCE = (0.1, 0.1)
CAMPAIGN_WEIGHT = 3.0
HYPERPRIOR_WEIGHT_COUNT = 4.0  # Those two count as this many observed weights.
HYPERPRIOR_SNR = 10.0  # per time scale, at which a weight counts half
MAX_FIELD_VARIANCE = 0.2  # of an estimate: a wider field is not assumed to drift faster
WEIGHT_DECAY = 0.1
CAMPAIGN_RATE = (0.007, 0.7)
CAMPAIGN_VARIANCE = 1.5
CAMPAIGN_END_RATE = 0.6
CAMPAIGN_THRESHOLD = 1.5  # A weight above it is likely to be a campaign.
INTERCEPT_CORE_VARIANCE = 0.05  # A higher variance is the chance of a large error.
INTERCEPT_ERROR_VARIANCE = 2.0  # of such an error
INTERCEPT_DRIFT_VARIANCE = 0.02
INTERCEPT_JUMP_RATE = 2.0
INTERCEPT_JUMP_VARIANCE = 0.1

# Errors of an observation, besides the noise.
COMMON_ERROR_FACTOR = 2.0  # times the squared error of the intercept
COMMON_VARIANCE_PER_FIELD = 0.25  # times the intercept's variance above INTERCEPT_CORE_VARIANCE
FRAUD_SIZE_FACTOR = 0.4  # of the likelihood's Poisson term
FRAUD_DEVIATIONS = (2.0, 3.5)  # from which a score suggests, and proves, that there are rows
MIN_OBSERVATION_VARIANCE = 0.002
CURVATURE_VARIANCE = 0.07  # relative

# Limits of a step, because the fields of a row respond to the same error.
MAX_STEP = (3.0, 1.0)
MAX_STEP_DEVIATIONS = 1.5
INTERCEPT_MAX_STEP = 0.15
INTERCEPT_RESET_STEP = 0.25  # beyond it, open windows were summed at too wrong a model
REFUSED_STEP_VARIANCE = 0.5
MAX_VARIANCE_GROWTH = 8.0
MAX_VARIANCE = 2.0

# Windows.
COUPLING = (3.5, 0.15)
# For drift and campaigns together: with late labels, and in an alliance's first cycles.
SINGLE_COUPLING, YOUNG_CYCLE_COUNT = (6.0, 0.2), 128
COUPLING_EXPONENT = 0.8
# A window is also short enough to notice a campaign. See journal/campaign-windows.md.
CAMPAIGN_COUPLING = 30.0  # at one campaign and an SNR of 1 per time scale
MAX_CAMPAIGN_SHARE = 0.003  # of a field's campaigns, for one parameter
INTERCEPT_COUPLING = 20.0
INITIAL_EXPOSURE = (0.001, -0.7)
EXPOSURE_SMOOTHING = 0.2
EXPOSURE_NOISE_DEVIATIONS = 0.2

# The allocation of a row's norm.
ALLOCATION = (1.0, 0.3)
ALLOCATION_EXPONENT = 1.5
ALLOCATION_VARIANCE = 0.06  # at which a parameter's demand is half saturated
RELIABILITY = 0.5
MIN_RELIABILITY = 0.3
INTERCEPT_ALLOCATION = 0.1
INTERCEPT_ALLOCATION_SHARE = 0.01
INTERCEPT_ALLOCATION_PER_VARIANCE = 2.0

# A member's weights.
CURVATURE_CLIP = 10.0  # times a parameter's typical curvature
CURVATURE_CLIP_PER_SNR = 0.08
COUNT_SHRINKAGE = 1.0
COUNT_RETENTION = 0.4
LABEL_VARIANCE = 0.6  # per unit of curvature
