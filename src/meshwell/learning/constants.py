"""The tuned constants of the update rule. journal/information-filter.md says how they were found.

A rate is per time scale. A pair is (value in a field of about 16,000 parameters, exponent of the
field's relative size). An *amplitude* is a window's expected frauds over its noise's deviation.
"""

# How weights are assumed to change.
PRIOR_VARIANCE = (0.11, 0.14)
DRIFT_VARIANCE = (0.14, 0.17)
WEIGHT_DECAY = 0.12
CAMPAIGN_RATE = (0.0073, 0.71)
CAMPAIGN_WEIGHT = 3.0
CAMPAIGN_VARIANCE = 1.4
CAMPAIGN_END_RATE = 0.56
CAMPAIGN_THRESHOLD = 1.6  # a weight above it is likely to be a campaign
SHIFT_RATE = 0.095
SHIFT_VARIANCE = 0.081
INTERCEPT_PRIOR_VARIANCE = 1.0
INTERCEPT_CORE_VARIANCE = 0.049  # A higher variance is the chance of a large error.
INTERCEPT_ERROR_VARIANCE = 1.8  # of such an error
INTERCEPT_DRIFT_VARIANCE = 0.022
INTERCEPT_SHIFT_RATE = 1.7

# Errors of an observation, besides the noise.
INTERFERENCE = (0.025, -0.32)  # from other weights' errors, relative to the weight's own variance
INTERCEPT_INTERFERENCE = 0.7
COMMON_ERROR_FACTOR = 2.0  # times the squared error of the intercept
FRAUD_DEVIATIONS = 3.5  # from which a score shows that there are rows
MIN_OBSERVATION_VARIANCE = 0.002
CURVATURE_VARIANCE = 0.067  # relative
PRIOR_MEAN_CORRECTION = 0.5

# Limits of a step, because the fields of a row respond to the same error.
MAX_STEP = (2.6, 1.0)
MAX_STEP_DEVIATIONS = 1.4
MAX_GAIN = (2.5, 0.31)
GAIN_NOISE_DEVIATIONS = 5.4
INTERCEPT_MAX_STEP = 0.15
INTERCEPT_MAX_GAIN = 1.0
INTERCEPT_RESET_STEP = 0.25  # beyond it, open windows were summed at too wrong a model
REFUSED_STEP_VARIANCE = 0.5
MAX_VARIANCE_GROWTH = 7.7
MAX_VARIANCE = 1.5

# Windows.
COUPLING = (5.9, 0.18)
COUPLING_EXPONENT = 0.78
MIN_COUPLING = 3.3
INTERCEPT_COUPLING = 16.0
YOUNG_COUPLING = 0.51  # over the age in cycles
MAX_YOUNG_COUPLING = 0.14
INITIAL_EXPOSURE = (0.0012, -0.73)
EXPOSURE_SMOOTHING = 0.24
EXPOSURE_NOISE_DEVIATIONS = 0.16

# A row's budget.
BUDGET = (1.0, 0.27)
BUDGET_EXPONENT = 1.5
BUDGET_VARIANCE = 0.057  # at which a parameter's demand is half saturated
LEARNABILITY = 0.46
MIN_LEARNABILITY = 0.27
INTERCEPT_BUDGET = 0.12
INTERCEPT_BUDGET_SHARE = 0.009
INTERCEPT_BUDGET_PER_VARIANCE = 1.9

# A member's weights.
CURVATURE_CLIP = 13.0  # times a parameter's typical curvature
CURVATURE_CLIP_PER_AMPLITUDE = 0.081
COUNT_SHRINKAGE = 1.1
COUNT_RETENTION = 0.42
LABEL_VARIANCE = 0.64  # per unit of curvature
