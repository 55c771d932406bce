/* The per-row and per-parameter loops of LocalModel. */
#include "native.h"

enum { CORRECTION, STANDALONE, FILTER_COUNT };
enum { LOCAL = FILTER_COUNT, SNAPSHOT, LOGIT_COUNT }; /* with the filters, the logits of a row */

/* Keeps every acknowledged row reflected in the score, whatever the weights have learned. */
#define MIN_WEIGHT 0.01f
#define MAX_WEIGHT 1.0f
#define CHUNK_ROW_COUNT 16 /* a product of this many odds below exp(MAX_LOGIT) fits a double */
#define PREFETCH_ROW_COUNT 8

/* Both filters' state of one parameter, so that an update is one vector operation. */
typedef float Lanes __attribute__((vector_size(16), aligned(4)));
typedef union {
    struct {
        float means[FILTER_COUNT], variances[FILTER_COUNT];
    };
    Lanes lanes;
} Estimate;

typedef struct {
    Lanes sum; /* of the row's estimates */
    Lanes logits;
    float differences[FILTER_COUNT]; /* each filter's logit minus the snapshot's */
} Prediction;

INLINE void prefetch_row(const Estimate *parameters, const float *snapshot, const uint16_t *indexes,
                         Py_ssize_t field_count) {
#pragma GCC unroll 4
    for (Py_ssize_t field = 0; field < field_count; field++) {
        __builtin_prefetch(snapshot + indexes[field]);
        __builtin_prefetch(parameters + indexes[field]);
    }
}

INLINE float compute_snapshot_logit(const float *snapshot, const uint16_t *indexes, Py_ssize_t field_count) {
    float logit = 0;
    for (Py_ssize_t field = 0; field < field_count; field++) logit += snapshot[indexes[field]];
    return logit;
}

INLINE Prediction predict_row(const Estimate *parameters, Lanes weights, float bias, float logit,
                              const uint16_t *indexes, Py_ssize_t field_count) {
    Lanes sums[4] = {0}; /* independent, because each row waits for the previous row's update */
    Py_ssize_t field = 0;
    for (; field < field_count % 4; field++) sums[0] += parameters[indexes[field]].lanes;
    for (; field < field_count; field += 4)
        for (int i = 0; i < 4; i++) sums[i] += parameters[indexes[field + i]].lanes;
    Lanes sum = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    /* The standalone model takes only the bias from the snapshot. */
    float correction = sum[CORRECTION], standalone = sum[STANDALONE] + (bias - logit);
    float local = weights[CORRECTION] * correction + weights[STANDALONE] * standalone;
    return (Prediction){sum, logit + (Lanes){correction, standalone, local, 0}, {correction, standalone}};
}

/* One step of each extended Kalman filter. Returns each logit's odds against `label`. */
INLINE Lanes learn_row(Estimate *parameters, Lanes *weights, Prediction prediction, int label,
                       const uint16_t *indexes, Py_ssize_t field_count) {
    float sign = 1 - 2 * label, covariances[FILTER_COUNT];
    Lanes odds, variances = {prediction.sum[2], prediction.sum[3], 0, 0};
    for (int filter = 0; filter < FILTER_COUNT; filter++) {
        covariances[filter] = (*weights)[FILTER_COUNT + filter] * prediction.differences[filter];
        variances[LOCAL] += covariances[filter] * prediction.differences[filter];
    }
#pragma GCC unroll 1 /* a loop is vectorized, but its unrolled body is not */
    for (int i = 0; i < LOGIT_COUNT; i++)
        odds[i] = compute_exp2(sign * (float)M_LOG2E *
                               fminf(MAX_LOGIT, fmaxf(-MAX_LOGIT, prediction.logits[i])));
    /* The curvature is odds / (1 + odds)^2, and the filter's gain 1 / (1 + curvature * variance). */
    Lanes information = odds / ((1 + odds) * (1 + odds) + odds * variances);
    Lanes gradients = sign * (1 + odds) * information;
    Lanes linear = {gradients[0], gradients[1], 0, 0}, quadratic = {0, 0, information[0], information[1]};
#pragma GCC unroll 4
    for (Py_ssize_t field = 0; field < field_count; field++) {
        Lanes *lanes = &parameters[indexes[field]].lanes, old = *lanes;
        Lanes variance = {old[2], old[3], old[2], old[3]};
        *lanes = old - variance * (linear + variance * quadratic);
    }
    for (int filter = 0; filter < FILTER_COUNT; filter++) {
        float mean = (*weights)[filter] - covariances[filter] * gradients[LOCAL];
        (*weights)[filter] = fminf(MAX_WEIGHT, fmaxf(MIN_WEIGHT, mean));
        (*weights)[FILTER_COUNT + filter] -= covariances[filter] * covariances[filter] * information[LOCAL];
    }
    return odds;
}

/* Adds the log losses of the local model and of the snapshot, before each update, to `losses`. */
VECTORIZED static void learn_chunk(Estimate *parameters, Estimate *weights, const float *snapshot,
                                   const uint16_t *indexes, const uint8_t *labels,
                                   Py_ssize_t remaining_count, Py_ssize_t field_count, double *losses) {
    double local_product = 1, snapshot_product = 1, alone_product = 1;
    Lanes lanes = weights->lanes;
    for (int row = 0; row < Py_MIN(CHUNK_ROW_COUNT, remaining_count); row++, indexes += field_count) {
        if (row + PREFETCH_ROW_COUNT < remaining_count)
            prefetch_row(parameters, snapshot, indexes + PREFETCH_ROW_COUNT * field_count, field_count);
        float logit = compute_snapshot_logit(snapshot, indexes, field_count);
        Prediction prediction = predict_row(parameters, lanes, snapshot[0], logit, indexes, field_count);
        Lanes odds = learn_row(parameters, &lanes, prediction, labels[row], indexes, field_count);
        local_product *= 1.0 + odds[LOCAL];
        snapshot_product *= 1.0 + odds[SNAPSHOT];
        alone_product *= 1.0 + odds[STANDALONE];
    }
    weights->lanes = lanes;
    losses[0] += log(local_product);
    losses[1] += log(snapshot_product);
    losses[2] += log(alone_product);
}

static PyObject *learn_rows(PyObject *self, PyObject *args) {
    BUFFER(state); BUFFER(snapshot); BUFFER(indexes); BUFFER(labels);
    if (!PyArg_ParseTuple(args, "w*y*y*y*", &state, &snapshot, &indexes, &labels)) return NULL;
    Py_ssize_t count = COUNT(snapshot, float);
    Py_ssize_t field_count = labels.len ? COUNT(indexes, uint16_t) / labels.len : 0;
    REQUIRE(count > 0 && COUNT(state, Estimate) == count + 1);
    REQUIRE(are_indexes_valid(indexes.buf, COUNT(indexes, uint16_t), count));
    double losses[3] = {0};
    for (Py_ssize_t row = 0; row < labels.len; row += CHUNK_ROW_COUNT)
        learn_chunk(state.buf, (Estimate *)state.buf + count, snapshot.buf,
                    (uint16_t *)indexes.buf + row * field_count, (uint8_t *)labels.buf + row,
                    labels.len - row, field_count, losses);
    return Py_BuildValue("ddd", losses[0], losses[1], losses[2]);
}

static PyObject *compute_logits(PyObject *self, PyObject *args) {
    BUFFER(logits); BUFFER(state); BUFFER(snapshot); BUFFER(indexes);
    if (!PyArg_ParseTuple(args, "w*y*y*y*", &logits, &state, &snapshot, &indexes)) return NULL;
    Py_ssize_t count = COUNT(snapshot, float), row_count = COUNT(logits, double);
    Py_ssize_t field_count = row_count ? COUNT(indexes, uint16_t) / row_count : 0;
    REQUIRE(count > 0 && COUNT(state, Estimate) == count + 1);
    REQUIRE(are_indexes_valid(indexes.buf, COUNT(indexes, uint16_t), count));
    const Estimate *parameters = state.buf;
    const uint16_t *row_indexes = indexes.buf;
    for (Py_ssize_t row = 0; row < row_count; row++, row_indexes += field_count) {
        float logit = compute_snapshot_logit(snapshot.buf, row_indexes, field_count);
        ((double *)logits.buf)[row] = predict_row(parameters, parameters[count].lanes, *(float *)snapshot.buf,
                                                  logit, row_indexes, field_count).logits[LOCAL];
    }
    Py_RETURN_NONE;
}

static PyObject *add_drift(PyObject *self, PyObject *args) {
    BUFFER(state);
    Estimate prior, retention;
    float elapsed, reversions[FILTER_COUNT];
    if (!PyArg_ParseTuple(args, "w*f(ff)(ff)(ff)", &state, &elapsed, &prior.means[0], &prior.means[1],
                          &prior.variances[0], &prior.variances[1], &reversions[0], &reversions[1]))
        return NULL;
    for (int filter = 0; filter < FILTER_COUNT; filter++) {
        retention.means[filter] = expf(-reversions[filter] * elapsed);
        retention.variances[filter] = retention.means[filter] * retention.means[filter];
    }
    Estimate *estimates = state.buf;
    for (Py_ssize_t i = 0; i < COUNT(state, Estimate); i++)
        for (int filter = 0; filter < FILTER_COUNT; filter++) {
            float offset = estimates[i].means[filter] - prior.means[filter];
            /* Flushing to zero keeps idle parameters out of the slow subnormal range. */
            offset = fabsf(offset) < 1e-20f ? 0 : retention.means[filter] * offset;
            estimates[i].means[filter] = prior.means[filter] + offset;
            estimates[i].variances[filter] += (1 - retention.variances[filter]) *
                                              (prior.variances[filter] - estimates[i].variances[filter]);
        }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_local_model, METHOD(learn_rows), METHOD(compute_logits), METHOD(add_drift))
