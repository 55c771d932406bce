/* Baseline training and model evaluation, 7 and 13 times as fast as NumPy.
 * The twins are in tests/testbed/test_evaluation.py. */
#include "native.h"

#define BLOCK 64
#define MODEL_COUNT 16 /* per table: one parameter of all of them fills a cache line */

typedef double Derivatives __attribute__((vector_size(16), aligned(8))); /* gradient, curvature */
typedef float PerModel __attribute__((vector_size(4 * MODEL_COUNT), aligned(4)));

VECTORIZED static void add_derivatives(const double *parameters, const uint16_t *indexes,
                                       const uint8_t *labels, Py_ssize_t row_count,
                                       Py_ssize_t field_count, Derivatives *sums) {
    double values[BLOCK] = {0};
    for (Py_ssize_t start = 0; start < row_count; start += BLOCK) {
        Py_ssize_t size = Py_MIN(BLOCK, row_count - start);
        const uint16_t *rows = indexes + start * field_count;
        for (int i = 0; i < BLOCK; i++) values[i] = 0;
        for (Py_ssize_t f = 0; f < field_count; f++)
            for (int i = 0; i < size; i++) values[i] += parameters[rows[i * field_count + f]];
        for (int i = 0; i < BLOCK; i++) values[i] = 1 / (1 + exp(-fmin(MAX_LOGIT, fmax(-MAX_LOGIT, values[i]))));
        for (int i = 0; i < size; i++) {
            Derivatives row = {values[i] - labels[start + i], values[i] * (1 - values[i])};
            for (Py_ssize_t f = 0; f < field_count; f++) sums[rows[i * field_count + f]] += row;
        }
    }
}

VECTORIZED static void apply_newton_step(double *restrict parameters, double *restrict variances,
                                         double *restrict sums, Py_ssize_t count,
                                         double drift_variance, double max_fraction) {
    for (Py_ssize_t j = 0; j < count; j++) {
        double gradient = sums[2 * j], curvature = sums[2 * j + 1];
        double prior_variance = variances[j] + drift_variance;
        double variance = variances[j] = prior_variance / (1 + prior_variance * curvature);
        parameters[j] -= gradient * variance / fmax(1, variance * curvature / max_fraction);
        sums[2 * j] = sums[2 * j + 1] = 0;
    }
}

static PyObject *train_batch(PyObject *self, PyObject *args) {
    BUFFER(parameters); BUFFER(variances); BUFFER(sums); BUFFER(indexes); BUFFER(labels);
    Py_ssize_t field_count;
    double drift_variance, max_fraction;
    if (!PyArg_ParseTuple(args, "w*w*w*y*y*ndd", &parameters, &variances, &sums, &indexes, &labels,
                          &field_count, &drift_variance, &max_fraction))
        return NULL;
    Py_ssize_t count = COUNT(parameters, double);
    REQUIRE(variances.len == parameters.len && sums.len == 2 * parameters.len);
    REQUIRE(field_count > 0 && COUNT(indexes, uint16_t) == labels.len * field_count);
    REQUIRE(are_indexes_valid(indexes.buf, COUNT(indexes, uint16_t), count));
    Py_BEGIN_ALLOW_THREADS
    add_derivatives(parameters.buf, indexes.buf, labels.buf, labels.len, field_count, sums.buf);
    apply_newton_step(parameters.buf, variances.buf, sums.buf, count, drift_variance, max_fraction);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

VECTORIZED static void add_row_sums(const PerModel *table, const uint16_t *indexes,
                                    const double *targets, const double *mean_logits,
                                    Py_ssize_t row_count, Py_ssize_t field_count,
                                    double *restrict sums) {
    for (Py_ssize_t row = 0; row < row_count; row++) {
        PerModel row_sum = {0};
        for (Py_ssize_t f = 0; f < field_count; f++) row_sum += table[indexes[row * field_count + f]];
        float logits[MODEL_COUNT];
        memcpy(logits, &row_sum, sizeof logits);
        _Pragma("GCC unroll 1") for (int model = 0; model < MODEL_COUNT; model++) {
            double logit = fmin(MAX_LOGIT, fmax(-MAX_LOGIT, logits[model]));
            double distance = logits[model] - mean_logits[row];
            sums[model] += log(1 + exp(logit)) - targets[row] * logit;
            sums[MODEL_COUNT + model] += distance * distance;
        }
    }
}

/* Add each model's log loss to sums[0], and its squared distance from mean_logits to sums[1]. */
static PyObject *sum_losses(PyObject *self, PyObject *args) {
    BUFFER(table); BUFFER(indexes); BUFFER(targets); BUFFER(mean_logits); BUFFER(sums);
    Py_ssize_t field_count;
    if (!PyArg_ParseTuple(args, "y*y*y*y*nw*", &table, &indexes, &targets, &mean_logits,
                          &field_count, &sums))
        return NULL;
    Py_ssize_t row_count = COUNT(targets, double);
    REQUIRE(mean_logits.len == targets.len && COUNT(sums, double) == 2 * MODEL_COUNT);
    REQUIRE(field_count > 0 && COUNT(indexes, uint16_t) == row_count * field_count);
    REQUIRE(are_indexes_valid(indexes.buf, COUNT(indexes, uint16_t), COUNT(table, PerModel)));
    Py_BEGIN_ALLOW_THREADS
    add_row_sums(table.buf, indexes.buf, targets.buf, mean_logits.buf, row_count, field_count,
                 sums.buf);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

DEFINE_MODULE(_evaluation, METHOD(train_batch), METHOD(sum_losses))
