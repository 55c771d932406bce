/* The per-row loop of the local model's two filters and their blend. Each row depends on the update
 * by the previous one, so NumPy cannot batch it. The twin is tests/learning/local_model_twin.py, and
 * _local_model.pyi describes the arguments. */
#include "native.h"

#define FILTER_COUNT 2
#define LEVEL_COUNT 2
#define PREFETCH_ROW_COUNT 4
#define MIN_ODDS 1e-12f /* keeps the odds of busy parameters out of the slow subnormal range */

typedef float PerFilter __attribute__((vector_size(4 * FILTER_COUNT), aligned(4)));
typedef float PerLevelAndFilter __attribute__((vector_size(4 * LEVEL_COUNT * FILTER_COUNT), aligned(4)));

typedef struct {
    PerFilter *means, *variances, *blend_means, *blend_variances;
    PerLevelAndFilter *jump_odds, jump_factors;
    float jump_end_probability, min_blend;
    const float *snapshot;
    Py_ssize_t field_count;
} Arguments;

typedef struct {
    float snapshot_logit, local_logit;
    PerFilter logits, variance;
    PerLevelAndFilter jump_odds;
    PerFilter likelihoods[2]; /* of each label, without a jump */
    PerLevelAndFilter jump_likelihoods[2];
} Prediction;

INLINE PerLevelAndFilter repeat_per_level(PerFilter values) {
    return (PerLevelAndFilter){values[0], values[1], values[0], values[1]};
}

INLINE PerLevelAndFilter sum_levels(PerLevelAndFilter values) {
    return values + (PerLevelAndFilter){values[2], values[3], values[0], values[1]};
}

INLINE PerFilter mix_levels(PerFilter without_jump, PerLevelAndFilter with_jump, PerLevelAndFilter odds) {
    PerLevelAndFilter sums = sum_levels(odds * with_jump);
    return without_jump + (PerFilter){sums[0], sums[1]};
}

INLINE PerLevelAndFilter clip_negative(PerLevelAndFilter values) {
    __auto_type is_positive = values > 0;
    return (PerLevelAndFilter)((__typeof__(is_positive))values & is_positive);
}

INLINE float clip_logit(float logit) { return fminf(MAX_LOGIT, fmaxf(-MAX_LOGIT, logit)); }

INLINE float compute_odds(float logit) { return expf(clip_logit(logit)); }

INLINE Prediction predict_row(const Arguments *model, const uint16_t *indexes) {
    Prediction row = {0};
    PerFilter logits = {0};
    for (Py_ssize_t field = 0; field < model->field_count; field++) {
        row.snapshot_logit += model->snapshot[indexes[field]];
        logits += model->means[indexes[field]];
        row.variance += model->variances[indexes[field]];
        row.jump_odds += model->jump_odds[indexes[field]];
    }
    PerFilter odds = {compute_odds(logits[0] + row.snapshot_logit), compute_odds(logits[1])};
    PerLevelAndFilter raised_odds = repeat_per_level(odds) * model->jump_factors;
    row.likelihoods[0] = 1 / (1 + odds), row.likelihoods[1] = odds * row.likelihoods[0];
    row.jump_likelihoods[0] = 1 / (1 + raised_odds), row.jump_likelihoods[1] = raised_odds * row.jump_likelihoods[0];
    odds = mix_levels(row.likelihoods[1], row.jump_likelihoods[1], row.jump_odds) /
           mix_levels(row.likelihoods[0], row.jump_likelihoods[0], row.jump_odds);
    row.logits = (PerFilter){logf(odds[0]), logf(odds[1])};
    PerFilter terms = *model->blend_means * (row.logits - row.snapshot_logit);
    row.local_logit = row.snapshot_logit + terms[0] + terms[1];
    return row;
}

/* An extended Kalman step on the means, and Bayes' rule on the jump odds. */
INLINE void update_filters(const Arguments *model, const uint16_t *indexes, Prediction row, int label, float weight) {
    PerFilter likelihood = row.likelihoods[label], error = row.likelihoods[!label];
    PerLevelAndFilter jump_likelihood = row.jump_likelihoods[label], jump_error = row.jump_likelihoods[!label];
    PerFilter evidence = mix_levels(likelihood, jump_likelihood, row.jump_odds), share = likelihood / evidence;
    PerLevelAndFilter jump_share = jump_likelihood / repeat_per_level(evidence);
    PerFilter gradient = (label ? -weight : weight) * mix_levels(share * error, jump_share * jump_error, row.jump_odds);
    PerFilter curvature = fmaxf(0, weight) * mix_levels(share * error * likelihood,
                                                        jump_share * jump_error * jump_likelihood, row.jump_odds);
    PerFilter gain = 1 / (1 + curvature * row.variance), step = gain * gradient, information = gain * curvature;
    float exponent = label ? truncf(weight) : weight; /* a fraction of a fraud is no evidence of a jump */
    for (Py_ssize_t field = 0; field < model->field_count; field++) {
        uint16_t index = indexes[field];
        PerFilter variance = model->variances[index];
        model->means[index] -= variance * step;
        model->variances[index] = variance * (1 - variance * information);
        /* The label's likelihood with this parameter's jump and without it, times a common factor. */
        PerLevelAndFilter odds = model->jump_odds[index], other_odds = clip_negative(row.jump_odds - odds);
        PerLevelAndFilter with_jump = jump_likelihood * (1 + sum_levels(other_odds));
        PerLevelAndFilter without_jump = repeat_per_level(likelihood) + sum_levels(other_odds * jump_likelihood);
        if (exponent != 1) { /* raises their ratio to `exponent`, to first order */
            PerLevelAndFilter difference = with_jump - without_jump;
            PerLevelAndFilter smaller = with_jump * (without_jump / (without_jump + clip_negative(difference)));
            with_jump = without_jump * ((smaller + clip_negative(exponent * difference)) /
                                        (smaller + clip_negative(-exponent * difference)));
        }
        with_jump *= odds;
        model->jump_odds[index] =
            MIN_ODDS + with_jump / (without_jump + model->jump_end_probability * sum_levels(with_jump));
    }
}

INLINE void update_blend(const Arguments *model, Prediction row, int label, float weight) {
    float odds = compute_odds(row.local_logit), probability = odds / (1 + odds);
    float curvature = fmaxf(0, weight) * probability / (1 + odds);
    PerFilter inputs = row.logits - row.snapshot_logit, covariances = *model->blend_variances * inputs;
    float gain = 1 / (1 + curvature * (covariances[0] * inputs[0] + covariances[1] * inputs[1]));
    PerFilter means = *model->blend_means - covariances * (gain * weight * (probability - label));
    *model->blend_means = (PerFilter){fminf(1, fmaxf(model->min_blend, means[0])),
                                      fminf(1, fmaxf(model->min_blend, means[1]))};
    *model->blend_variances -= covariances * covariances * (gain * curvature);
}

VECTORIZED static void run_rows(Arguments model, const uint16_t *indexes, const uint8_t *labels, const float *weights,
                                Py_ssize_t row_count, float *local_logits, float *snapshot_logits, float *alone_logits) {
    for (Py_ssize_t i = 0; i < row_count; i++, indexes += model.field_count) {
        for (Py_ssize_t field = 0; i + PREFETCH_ROW_COUNT < row_count && field < model.field_count; field++) {
            uint16_t index = indexes[PREFETCH_ROW_COUNT * model.field_count + field];
            __builtin_prefetch(model.snapshot + index), __builtin_prefetch(model.means + index);
            __builtin_prefetch(model.variances + index), __builtin_prefetch(model.jump_odds + index);
        }
        Prediction row = predict_row(&model, indexes);
        local_logits[i] = clip_logit(row.local_logit), snapshot_logits[i] = clip_logit(row.snapshot_logit);
        alone_logits[i] = clip_logit(row.logits[1]);
        if (labels == NULL) continue;
        update_filters(&model, indexes, row, labels[i] != 0, weights[i]);
        update_blend(&model, row, labels[i] != 0, weights[i]);
    }
}

static PyObject *run_filters(PyObject *self, PyObject *args) {
    BUFFER(means); BUFFER(variances); BUFFER(jump_odds); BUFFER(blend_means); BUFFER(blend_variances);
    BUFFER(snapshot); BUFFER(indexes); BUFFER(labels); BUFFER(weights);
    BUFFER(local_logits); BUFFER(snapshot_logits); BUFFER(alone_logits);
    Arguments model;
    float factors[LEVEL_COUNT];
    if (!PyArg_ParseTuple(args, "w*w*w*w*w*(ff)ffy*y*y*y*w*w*w*", &means, &variances, &jump_odds, &blend_means,
                          &blend_variances, &factors[0], &factors[1], &model.jump_end_probability, &model.min_blend,
                          &snapshot, &indexes, &labels, &weights, &local_logits, &snapshot_logits, &alone_logits))
        return NULL;
    Py_ssize_t parameter_count = COUNT(snapshot, float), row_count = COUNT(local_logits, float);
    REQUIRE(COUNT(means, PerFilter) == parameter_count && variances.len == means.len);
    REQUIRE(COUNT(jump_odds, PerLevelAndFilter) == parameter_count);
    REQUIRE(COUNT(blend_means, PerFilter) == 1 && blend_variances.len == blend_means.len);
    REQUIRE(snapshot_logits.len == local_logits.len && alone_logits.len == local_logits.len);
    REQUIRE((labels.len == 0 || labels.len == row_count) && COUNT(weights, float) == labels.len);
    REQUIRE(are_indexes_valid(indexes.buf, COUNT(indexes, uint16_t), parameter_count));
    model.means = means.buf, model.variances = variances.buf, model.jump_odds = jump_odds.buf;
    model.blend_means = blend_means.buf, model.blend_variances = blend_variances.buf, model.snapshot = snapshot.buf;
    model.jump_factors = (PerLevelAndFilter){factors[0], factors[0], factors[1], factors[1]};
    model.field_count = row_count ? COUNT(indexes, uint16_t) / row_count : 0;
    run_rows(model, indexes.buf, labels.len ? labels.buf : NULL, weights.buf, row_count, local_logits.buf,
             snapshot_logits.buf, alone_logits.buf);
    Py_RETURN_NONE;
}

DEFINE_MODULE(_local_model, METHOD(run_filters))
