/* The per-parameter loops of StepRule and SnapshotAverage. Rates and sums are per draw. */
#pragma once

#include "native.h"

#define CHUNK_SIZE 64
#define STATE_ARRAY_COUNT 6
#define UNIT_STEP_SIGNAL 100.0f /* the signal at which a parameter takes its field's full step */
#define MAX_DECAY 0.5f
#define MAX_WEIGHT 4.0f /* in logits; a larger weight changes the signal no further */

/* The columns of StepRule._build_table, in order. */
typedef struct {
    float noise_variance, signal_per_count, sampling_noise, step, base_coupling, max_coupling;
    float inverse_max_loop_gain, coupling_per_loop_gain, weight_factor, weight_decay;
    float decay_per_variance, curvature_gain, count_smoothing, trend_smoothing, count_threshold;
    float step_signal, step_exponent, coupling_signal, coupling_exponent;
    float lead_gain, lead_smoothing_per_coupling, step_boost, step_boost_variance;
    float coupling_boost, coupling_boost_variance, increment_share, max_state;
} StepValues;

/* Maps a rate to a smoothing factor below 1. */
INLINE float saturate_rate(float rate) { return rate / (1 + rate); }

INLINE float compute_power(float base, float exponent) { return compute_exp2(exponent * compute_log2(base)); }

/* `state` and `noised` hold one array after another, `stride` elements apart. */
VECTORIZED static void step_chunk(float *restrict increments, float *restrict couplings,
                                  float *restrict state, const float *restrict noised,
                                  const float *restrict consensus, const float *restrict snapshot,
                                  Py_ssize_t count, Py_ssize_t stride, StepValues v,
                                  float curvature_smoothing) {
    float *windows = state, *curvatures = state + stride, *counts = state + 2 * stride;
    float *precisions = state + 3 * stride, *leads = state + 4 * stride, *trends = state + 5 * stride;
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) {
        /* The window is the number of draws' worth of rows that the residuals hold. */
        float coupling = couplings[i], window = windows[i] + 1;
        float variance = v.noise_variance / (coupling * (2 - coupling));
        windows[i] = window - coupling * window;

        float curvature_sample = noised[stride + i] / (window * v.curvature_gain);
        float curvature = curvatures[i] += curvature_smoothing * (curvature_sample - curvatures[i]);
        float sample_precision = window * window / variance;
        float precision = precisions[i] += sample_precision - v.count_smoothing * precisions[i];
        float row_count = counts[i] +=
            sample_precision / precision * (noised[2 * stride + i] / window - counts[i]);
        row_count = row_count * sqrtf(precision) > v.count_threshold ? row_count : 0;
        /* A parameter's own weight scales the number of frauds that its rows hold. */
        row_count *= compute_exp2((float)M_LOG2E * v.weight_factor *
                                  fminf(fmaxf(snapshot[i], -MAX_WEIGHT), MAX_WEIGHT));
        float signal = v.signal_per_count * row_count;

        float change = snapshot[i] - trends[i];
        trends[i] += v.trend_smoothing * change;
        float squared_change = change * change;
        float boost = 1 + v.step_boost * squared_change / (squared_change + v.step_boost_variance);

        float saturated_signal = signal + v.step_signal;
        float step = v.step * signal / saturated_signal *
                     compute_power(saturated_signal / UNIT_STEP_SIGNAL, v.step_exponent) /
                     sqrtf(1 + v.sampling_noise * row_count / coupling);
        /* The lead term makes up for the delay of the drain, and adds to the loop gain. */
        float lead_smoothing = saturate_rate(v.lead_smoothing_per_coupling * coupling);
        float inverse_limit = (v.inverse_max_loop_gain * (coupling + v.lead_gain * lead_smoothing) +
                               v.coupling_per_loop_gain) / coupling;
        float load = boost * step * fmaxf(curvature, 0) * inverse_limit;
        step /= sqrtf(1 + load * load);

        float progress = boost * step * noised[i];
        float lead_change = lead_smoothing * (progress - leads[i]);
        /* Flushing to zero keeps idle parameters out of the slow subnormal range. */
        leads[i] = fabsf(leads[i] + lead_change) < 1e-20f ? 0 : leads[i] + lead_change;
        float added_variance = step * step * coupling * coupling * variance;
        float decay = fminf(v.weight_decay + v.decay_per_variance * added_variance, MAX_DECAY);
        float total = -(coupling * progress + v.lead_gain * lead_change +
                        v.weight_factor * decay * consensus[i]);
        total = fminf(fmaxf(total, -v.max_state - consensus[i]), v.max_state - consensus[i]);
        increments[i] = v.increment_share * total;

        float free_coupling =
            v.base_coupling * compute_power(1 + signal / v.coupling_signal, v.coupling_exponent) *
            (1 + v.coupling_boost * squared_change / (squared_change + v.coupling_boost_variance));
        couplings[i] = v.max_coupling * saturate_rate(free_coupling / v.max_coupling);
    }
}

INLINE void prefetch_chunk(const float *current) {
    prefetch_bytes(current + 2 * CHUNK_SIZE, CHUNK_SIZE * sizeof(float));
}

static PyObject *apply_draw(PyObject *self, PyObject *args) {
    BUFFER(increments); BUFFER(couplings); BUFFER(state); BUFFER(noised); BUFFER(consensus);
    BUFFER(snapshot); BUFFER(offsets); BUFFER(table);
    float curvature_smoothing;
    if (!PyArg_ParseTuple(args, "w*w*w*y*y*y*y*y*f", &increments, &couplings, &state, &noised,
                          &consensus, &snapshot, &offsets, &table, &curvature_smoothing))
        return NULL;
    Py_ssize_t count = COUNT(increments, float), field_count = COUNT(offsets, int64_t) - 1;
    const int64_t *starts = offsets.buf;
    REQUIRE(field_count > 0 && starts[field_count] == count && couplings.len == increments.len);
    REQUIRE(consensus.len == increments.len && snapshot.len == increments.len);
    REQUIRE(state.len == STATE_ARRAY_COUNT * increments.len && noised.len == 3 * increments.len);
    REQUIRE(table.len == field_count * (Py_ssize_t)sizeof(StepValues));
    float *arrays[] = {increments.buf, couplings.buf, consensus.buf, snapshot.buf};
    for (Py_ssize_t field = 0; field < field_count; field++)
        for (int64_t start = starts[field]; start < starts[field + 1]; start += CHUNK_SIZE) {
            if (start + 3 * CHUNK_SIZE <= count) { /* more streams than the hardware prefetches */
                for (size_t i = 0; i < Py_ARRAY_LENGTH(arrays); i++) prefetch_chunk(arrays[i] + start);
                for (int i = 0; i < STATE_ARRAY_COUNT; i++) prefetch_chunk((float *)state.buf + i * count + start);
            }
            step_chunk((float *)increments.buf + start, (float *)couplings.buf + start,
                       (float *)state.buf + start, (float *)noised.buf + start,
                       (float *)consensus.buf + start, (float *)snapshot.buf + start,
                       Py_MIN(CHUNK_SIZE, starts[field + 1] - start), count,
                       ((StepValues *)table.buf)[field], curvature_smoothing);
        }
    Py_RETURN_NONE;
}

VECTORIZED static void add_differences(float *restrict totals, const float *consensus,
                                       const float *increments, float share, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) totals[i] += consensus[i] - share * increments[i];
}

static PyObject *add_sample(PyObject *self, PyObject *args) {
    BUFFER(totals); BUFFER(consensus); BUFFER(increments);
    float share;
    if (!PyArg_ParseTuple(args, "w*y*y*f", &totals, &consensus, &increments, &share)) return NULL;
    REQUIRE(consensus.len == totals.len && increments.len == totals.len);
    add_differences(totals.buf, consensus.buf, increments.buf, share, COUNT(totals, float));
    Py_RETURN_NONE;
}

typedef struct {
    float sample_count, min_smoothing, rate, jump_variance, jump_per_noise, noise_smoothing;
} AverageValues;

/* `state` holds the block's totals, the previous block's means and the variances of a mean. */
VECTORIZED static void smooth_values(float *restrict averages, float *restrict state,
                                     Py_ssize_t count, AverageValues v) {
    float *totals = state, *previous_means = state + count, *variances = state + 2 * count;
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) {
        float mean = totals[i] / v.sample_count, difference = mean - averages[i];
        float jump = difference * difference / (v.jump_variance + v.jump_per_noise * variances[i]);
        averages[i] += fmaxf(saturate_rate(v.rate * (1 + jump)), v.min_smoothing) * difference;
        /* The constant keeps idle parameters out of the slow subnormal range. */
        float sample = (mean - previous_means[i]) * (mean - previous_means[i]) / 2 + 1e-12f;
        variances[i] += v.noise_smoothing * (sample - variances[i]);
        previous_means[i] = mean;
        totals[i] = 0;
    }
}

static PyObject *update_average(PyObject *self, PyObject *args) {
    BUFFER(averages); BUFFER(state);
    AverageValues v;
    if (!PyArg_ParseTuple(args, "w*w*ffffff", &averages, &state, &v.sample_count, &v.min_smoothing,
                          &v.rate, &v.jump_variance, &v.jump_per_noise, &v.noise_smoothing))
        return NULL;
    REQUIRE(state.len == 3 * averages.len);
    smooth_values(averages.buf, state.buf, COUNT(averages, float), v);
    Py_RETURN_NONE;
}

VECTORIZED static void add_values(float *sums, const float *first, const float *second, Py_ssize_t count) {
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) sums[i] = first[i] + second[i];
}

/* np.add without its dispatch, which costs more than the loop when the caches are cold. */
static PyObject *add_arrays(PyObject *self, PyObject *args) {
    BUFFER(sums); BUFFER(first); BUFFER(second);
    if (!PyArg_ParseTuple(args, "w*y*y*", &sums, &first, &second)) return NULL;
    REQUIRE(first.len == sums.len && second.len == sums.len);
    add_values(sums.buf, first.buf, second.buf, COUNT(sums, float));
    Py_RETURN_NONE;
}
