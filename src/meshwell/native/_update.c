/* The arithmetic of each window, for learning.update, common_errors and exposures.
 * tests/learning/update_twin.py states it in NumPy. */
#include "float_math.h"

INLINE float clamp(float value, float low, float high) { return select_min(select_max(value, low), high); }

static PyObject *create_observations(PyObject *self, PyObject *args) {
    enum { SCORE, CURVATURE, VARIANCE, VOLUME, ALLOCATION_SUM, CYCLE_COUNT, CURVATURE_UNIT, INPUT_COUNT };
    BUFFER(outputs); BUFFER(inputs);
    float inflation, fraud_snr, low, high, max_significant_excess, max_excess, doubt_factor;
    if (!PyArg_ParseTuple(args, "w*y*ff(ff)fff", &outputs, &inputs, &inflation, &fraud_snr, &low, &high,
                          &max_significant_excess, &max_excess, &doubt_factor))
        return NULL;
    Py_ssize_t count = COUNT(outputs, float[3]);
    REQUIRE(COUNT(inputs, float) == INPUT_COUNT * count);
    float (*in)[Py_MAX(count, 1)] = inputs.buf, (*out)[Py_MAX(count, 1)] = outputs.buf;
#pragma omp simd
    for (Py_ssize_t i = 0; i < count; i++) {
        float score = in[SCORE][i], deviation = sqrtf(inflation * in[VARIANCE][i]);
        /* A score is predicted minus observed frauds, so it bounds a curvature that was clipped. */
        float curvature = select_max(in[CURVATURE][i], score - 4 * deviation);
        /* Frauds are rows too, even without a curvature to show them, unless the alliance is idle.
         * A threshold here would split the members, whose sums differ by a few percent. */
        float row_share = clamp((-score / deviation - low) / (high - low), 0, in[VOLUME][i] > 1 ? 1.f : 0.f);
        curvature = select_max(curvature, row_share * -score / max_significant_excess);
        curvature = select_max(curvature, (fabsf(score) + deviation) / max_excess);
        float variance = compute_square(deviation / curvature);
        float fraud_size = fraud_snr * in[ALLOCATION_SUM][i] / in[CYCLE_COUNT][i] * deviation / curvature;
        float doubt = compute_square(select_min(doubt_factor * compute_square(in[CURVATURE_UNIT][i]) * variance, 30));
        out[0][i] = -score / curvature;
        out[1][i] = variance / (row_share + (1 - row_share) / (1 + doubt));
        out[2][i] = select_min(fraud_size, 0.9f * variance);
    }
    Py_RETURN_NONE;
}

typedef struct { double deviations, min_excess, max_excess; } Shrinkage;

INLINE double compute_shrunk_excess(double excess, double variance, Shrinkage s) {
    double signal = Py_MAX(excess * excess - s.deviations * s.deviations * variance, 0);
    excess = excess * signal / (signal + variance) / (1 + variance * variance);
    return Py_MIN(Py_MAX(excess, s.min_excess), s.max_excess);
}

static PyObject *shrink_excess(PyObject *self, PyObject *args) {
    double excess, variance;
    Shrinkage s;
    if (!PyArg_ParseTuple(args, "dd(ddd)", &excess, &variance, &s.deviations, &s.min_excess, &s.max_excess)) return NULL;
    return PyFloat_FromDouble(compute_shrunk_excess(excess, variance, s));
}

static PyObject *take_common_ratios(PyObject *self, PyObject *args) {
    BUFFER(ratios); BUFFER(max_volumes); BUFFER(start_buffer); BUFFER(total_buffer); BUFFER(index_buffer); BUFFER(is_intercept);
    Shrinkage s;
    if (!PyArg_ParseTuple(args, "w*w*w*y*y*y*(ddd)", &ratios, &max_volumes, &start_buffer, &total_buffer, &index_buffer,
                          &is_intercept, &s.deviations, &s.min_excess, &s.max_excess))
        return NULL;
    Py_ssize_t count = is_intercept.len;
    REQUIRE(COUNT(ratios, float) == count && COUNT(index_buffer, int64_t) == count && COUNT(total_buffer, double) == 3);
    REQUIRE(are_indexes_below(&index_buffer, COUNT(start_buffer, double[3])) && max_volumes.len == ratios.len);
    double (*starts)[3] = start_buffer.buf, *totals = total_buffer.buf, sums[3];
    const int64_t *indexes = index_buffer.buf;
    for (Py_ssize_t i = 0; i < count; i++) __builtin_prefetch(starts[indexes[i]]);
    for (Py_ssize_t i = 0; i < count; i++) {
        int is_measured = totals[2] > starts[indexes[i]][2];
        for (int k = 0; k < 3; k++) sums[k] = totals[k] - starts[indexes[i]][k] + 1e-9, starts[indexes[i]][k] = totals[k];
        double excess = compute_shrunk_excess(sums[0] / sums[1], sums[2] / (sums[1] * sums[1]), s);
        ((float *)ratios.buf)[i] = ((uint8_t *)is_intercept.buf)[i] ? 1 : 1 + excess;
        ((float *)max_volumes.buf)[i] = is_measured ? sums[1] + sqrt(sums[2]) : INFINITY;
    }
    Py_RETURN_NONE;
}

static PyObject *update_exposures(PyObject *self, PyObject *args) {
    enum { SNR, IS_MEASURED, IS_INTERCEPT, VOLUME, ALLOCATION_SUM, EXPECTED_SNR, NOISE, ODDS_RATIO, INPUT_COUNT };
    BUFFER(exposures); BUFFER(indexes); BUFFER(inputs);
    float noise_deviations, smoothing, max_log_exposure;
    if (!PyArg_ParseTuple(args, "w*y*y*fff", &exposures, &indexes, &inputs, &noise_deviations, &smoothing, &max_log_exposure))
        return NULL;
    Py_ssize_t count = COUNT(indexes, int64_t);
    REQUIRE(COUNT(inputs, float) == INPUT_COUNT * count && are_indexes_below(&indexes, COUNT(exposures, float)));
    float (*in)[Py_MAX(count, 1)] = inputs.buf;
    for (Py_ssize_t i = 0; i < count; i++) {
        float *log_exposure = (float *)exposures.buf + ((int64_t *)indexes.buf)[i];
        double snr = select_max(in[SNR][i], 0), noise = in[NOISE][i];
        double upper_bound = sqrt(snr * snr + noise_deviations * noise * noise_deviations * noise);
        double volume = (double)in[in[IS_INTERCEPT][i] ? ALLOCATION_SUM : VOLUME][i] / in[ODDS_RATIO][i];
        double log_ratio = log(upper_bound / volume) - *log_exposure;
        double signal = select_max(select_min(in[EXPECTED_SNR][i], 1e6), snr);
        double gain = 1 - (1 - smoothing) / (1 + log_ratio * log_ratio);
        gain *= in[IS_MEASURED][i] * signal * signal / (signal * signal + noise * noise);
        *log_exposure = clamp(*log_exposure + gain * log_ratio, -max_log_exposure, max_log_exposure);
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_update, METHOD(create_observations), METHOD(shrink_excess), METHOD(take_common_ratios),
              METHOD(update_exposures))
