"""The tuned constants of the update rule. journal/information-filter.md says how they were found.

A rate is per time scale. A pair is (value in a field of about 16,000 parameters, exponent of the
field's relative size). An *amplitude* is a window's expected frauds over its noise's deviation.
"""

# How weights are assumed to change.
PRIOR_VARIANCE = (0.12, 0.15)
DRIFT_VARIANCE = (0.11, 0.15)
WEIGHT_DECAY = 0.083
CAMPAIGN_RATE = (0.005, 0.72)
CAMPAIGN_WEIGHT = 3.1
CAMPAIGN_VARIANCE = 1.3
CAMPAIGN_END_RATE = 0.53
CAMPAIGN_THRESHOLD = 1.65  # a weight above it is likely to be a campaign
SHIFT_RATE = 0.08
SHIFT_VARIANCE = 0.06
INTERCEPT_PRIOR_VARIANCE = 1.0
INTERCEPT_CORE_VARIANCE = 0.05  # A higher variance is the chance of a large error.
INTERCEPT_ERROR_VARIANCE = 1.8  # of such an error
INTERCEPT_DRIFT_VARIANCE = 0.025
INTERCEPT_SHIFT_RATE = 1.0

# Errors of an observation, besides the noise.
INTERFERENCE = (0.032, -0.37)  # from other weights' errors, relative to the weight's own variance
INTERCEPT_INTERFERENCE = 0.6
COMMON_ERROR_FACTOR = 4.0  # times the squared error of the intercept
MIN_OBSERVATION_VARIANCE = 0.002
CURVATURE_VARIANCE = 0.08  # relative
PRIOR_MEAN_CORRECTION = 0.7

# Limits of a step, because the fields of a row respond to the same error.
MAX_STEP = (2.9, 1.07)
MAX_STEP_DEVIATIONS = 1.9
MAX_GAIN = (1.6, 0.276)
GAIN_NOISE_DEVIATIONS = 3.5
MAX_COMMON_GAIN = 0.3
INTERCEPT_MAX_STEP = 0.15
INTERCEPT_MAX_GAIN = 1.0
INTERCEPT_RESET_STEP = 0.25  # beyond it, open windows were summed at too wrong a model
REFUSED_STEP_VARIANCE = 0.48
MAX_VARIANCE_GROWTH = 6.0
MAX_VARIANCE = 1.2

# Windows.
COUPLING = (8.0, 0.2)
COUPLING_EXPONENT = 0.68
MIN_COUPLING = 4.5
INTERCEPT_COUPLING = 25.0
YOUNG_COUPLING = 0.73  # over the age in cycles
MAX_YOUNG_COUPLING = 0.1
INITIAL_EXPOSURE = (0.0018, -0.74)
EXPOSURE_SMOOTHING = 0.32
EXPOSURE_NOISE_DEVIATIONS = 0.25

# A row's budget.
BUDGET = (1.0, 0.245)
BUDGET_EXPONENT = 1.6
BUDGET_VARIANCE = 0.037  # at which a parameter's demand is half saturated
LEARNABILITY = 1.1
MIN_LEARNABILITY = 0.56
INTERCEPT_BUDGET = 0.17
INTERCEPT_BUDGET_SHARE = 0.0086
INTERCEPT_BUDGET_PER_VARIANCE = 2.0

# A member's weights.
CURVATURE_CLIP = 16.0  # times a parameter's typical curvature
CURVATURE_CLIP_PER_AMPLITUDE = 0.115
COUNT_SHRINKAGE = 1.0
COUNT_RETENTION = 0.46
LABEL_VARIANCE = 0.6  # per unit of curvature
