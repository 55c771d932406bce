/* A member's weight of each window, for learning.contribution. It reads noised values only.
 * tests/learning/update_twin.py states the arithmetic. */
#include "float_math.h"

enum { GRADIENT, CURVATURE, COUNT_SUM, VOLUME, PROBABILITY, CURVATURE_UNIT, MIN_WEIGHT, INPUT_COUNT };

typedef struct { float noise_multiplier, count_gain, count_retention, count_shrinkage, label_variance; } Settings;

/* Returns the member's rows in a window, or about 0 where noise could explain them. `sums` decay,
 * and give a least-squares estimate of its rows per unit of volume. */
INLINE float estimate_count(float *sums, float count, float volume, Settings s) {
    sums[0] = s.count_retention * sums[0] + volume * count;
    sums[1] = s.count_retention * sums[1] + (volume * volume + 1e-30f);
    float gain = volume / sums[1], estimate = select_max(gain * sums[0], 1e-6f);
    float variance = compute_square(s.noise_multiplier / s.count_gain) * gain * volume;
    return estimate / (1 + s.count_shrinkage * variance / compute_square(estimate));
}

static PyObject *compute_weighted_sums(PyObject *self, PyObject *args) {
    BUFFER(outputs); BUFFER(sum_buffer); BUFFER(index_buffer); BUFFER(inputs);
    Settings s;
    if (!PyArg_ParseTuple(args, "w*w*y*y*fffff", &outputs, &sum_buffer, &index_buffer, &inputs, &s.noise_multiplier,
                          &s.count_gain, &s.count_retention, &s.count_shrinkage, &s.label_variance))
        return NULL;
    Py_ssize_t count = COUNT(index_buffer, int64_t);
    REQUIRE(COUNT(outputs, float) == 3 * count && COUNT(inputs, float) == INPUT_COUNT * count);
    REQUIRE(are_indexes_below(&index_buffer, COUNT(sum_buffer, float[2])));
    float (*in)[Py_MAX(count, 1)] = inputs.buf, (*out)[Py_MAX(count, 1)] = outputs.buf;
    float (*count_sums)[2] = sum_buffer.buf, noise_variance = compute_square(s.noise_multiplier);
    const int64_t *indexes = index_buffer.buf;
    for (Py_ssize_t i = 0; i < count; i++) __builtin_prefetch(count_sums[indexes[i]]);
    for (Py_ssize_t i = 0; i < count; i++) {
        /* A row with an unexpected label adds almost nothing to the count. */
        float error = select_max(fabsf(in[GRADIENT][i]) - 3 * s.noise_multiplier, 0);
        float row_count =
            estimate_count(count_sums[indexes[i]], in[COUNT_SUM][i] / s.count_gain + error, in[VOLUME][i], s);
        float expected = row_count * in[PROBABILITY][i] * (1 - in[PROBABILITY][i]);
        float weight = select_max(expected / (noise_variance + s.label_variance * expected), in[MIN_WEIGHT][i]);
        float curvature = in[CURVATURE][i] * in[CURVATURE_UNIT][i];
        out[0][i] = weight * in[GRADIENT][i];
        out[1][i] = weight * curvature;
        out[2][i] = weight * (weight * (noise_variance + s.label_variance * select_max(curvature, 0)));
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_contribution, METHOD(compute_weighted_sums))
