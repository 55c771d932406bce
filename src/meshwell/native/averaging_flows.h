/* The limits on flows, which learning.flows describes. */
#include "sources.h"

/* A link has a flow for each channel in this cycle, and then the long flow of its scores.
 * Each has an energy, and the last energy is that of the variances in excess of the curvatures. */
enum { FLOW_COUNT = 4, ENERGY_COUNT = 5 };
static const float MAX_REQUEST_RATIO = 1e6;

/* The fields of learning.flows.FlowArguments. */
typedef struct {
    float *flows, *difference_sums;
    const uint8_t *rows;
    const float *weights, *peaks, *energy_limits, *peak_factors;
    float min_reported_ratio, retention;
} Flows;

/* Once `factor` of a difference is added, a flow's energy is a * factor^2 + 2 * b * factor + c. */
typedef struct { float a, b, c; } Energy;

VECTORIZED static Energy compute_energy(const float *differences, const float *flows,
                                        const float *weights, Py_ssize_t count) {
    float a = 0, b = 0, c = 0;
#pragma omp simd reduction(+ : a, b, c)
    for (Py_ssize_t i = 0; i < count; i++) {
        a += weights[i] * differences[i] * differences[i];
        b += weights[i] * differences[i] * flows[i];
        c += weights[i] * flows[i] * flows[i];
    }
    return (Energy){a, b, c};
}

/* The arguments start at the curvatures, which the variances follow. This energy is not quadratic,
 * but its root is convex, so the result is an upper bound that is exact at factors of 0 and 1. */
VECTORIZED static Energy compute_excess_energy(const float *differences, const float *flows,
                                               const float *weights, Py_ssize_t count) {
    float before = 0, after = 0;
#pragma omp simd reduction(+ : before, after)
    for (Py_ssize_t i = 0; i < count; i++) {
        float excess = flows[count + i] - flows[i], request = excess + differences[count + i] - differences[i];
        before += weights[i] * excess * (excess > 0 ? excess : 0);
        after += weights[i] * request * (request > 0 ? request : 0);
    }
    float slope = sqrtf(after) - sqrtf(before);
    return (Energy){slope * slope, slope * sqrtf(before), before};
}

/* Turns a link's deviations from the median into differences, and keeps each long flow within its
 * peak. A score may always move to the median. Returns the energy that this removes. */
VECTORIZED static float compute_differences(float *differences, const float *own, const float *long_flows,
                                            const Flows *flows, float peak_factor, Py_ssize_t count) {
    const float *peaks = flows->peaks, *weights = flows->weights;
    float removed = 0;
    for (Py_ssize_t i = 0; i < CHANNEL_COUNT * count; i++) differences[i] -= own[i];
#pragma omp simd reduction(+ : removed)
    for (Py_ssize_t i = 0; i < count; i++) {
        float peak = peak_factor * peaks[i], low = -peak - long_flows[i], high = peak - long_flows[i];
        float max_low = own[i] > 0 ? -own[i] : 0, min_high = own[i] < 0 ? -own[i] : 0;
        low = low < max_low ? low : max_low;
        high = high > min_high ? high : min_high;
        float difference = differences[i] < high ? differences[i] : high;
        difference = difference > low ? difference : low;
        removed += weights[i] * (differences[i] * differences[i] - difference * difference);
        differences[i] = difference;
    }
    return removed;
}

VECTORIZED static void add_multiple(float *sums, const float *terms, float factor, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) sums[i] += factor * terms[i];
}

static float select_median(const float *values, int count) {
    float sorted[MAX_SOURCE_COUNT] = {0};
    for (int end = 0, i; end < count; end++) {
        for (i = end; i > 0 && sorted[i - 1] > values[end]; i--) sorted[i] = sorted[i - 1];
        sorted[i] = values[end];
    }
    return sorted[count / 2];
}

/* Returns the largest factor at which the energy stays within `limit`, or does not grow. */
static double solve_factor(Energy energy, double limit) {
    double a = energy.a, b = energy.b;
    return a > 0 ? (sqrt(b * b + a * fmax(0, limit - energy.c)) - b) / a : 1;
}

/* Replaces the links' deviations, which follow the learner's `own`, by their differences. Sets the
 * `factors` at which they are admitted, and adds them to the flows. `removed` is the energy that
 * the limits on single values have taken from each link. */
static void admit_differences(float *own, float *factors, float *removed, const Flows *flows,
                              float median_factor, int link_count, Py_ssize_t count) {
    float *differences[MAX_SOURCE_COUNT], *link_flows[MAX_SOURCE_COUNT];
    float sizes[MAX_SOURCE_COUNT] = {0}, requests[MAX_SOURCE_COUNT];
    for (int link = 0; link < link_count; link++) {
        differences[link] = own + (1 + link) * CHANNEL_COUNT * count;
        link_flows[link] = flows->flows + flows->rows[link] * FLOW_COUNT * count;
        removed[link] += compute_differences(differences[link], own, link_flows[link] + CHANNEL_COUNT * count,
                                             flows, flows->peak_factors[link], count);
        factors[link] = 1;
    }
    for (int flow = 0; flow < ENERGY_COUNT; flow++) {
        const float *limits = flows->energy_limits + flow * link_count;
        Energy energies[MAX_SOURCE_COUNT];
        for (int link = 0; link < link_count; link++) {
            Energy energy = energies[link] =
                flow < FLOW_COUNT
                    ? compute_energy(differences[link] + flow % CHANNEL_COUNT * count, link_flows[link] + flow * count,
                                     flows->weights + flow * count, count)
                    : compute_excess_energy(differences[link] + count, link_flows[link] + count,
                                            flows->weights + count, count);
            requests[link] = energy.a + 2 * energy.b + energy.c;
            sizes[link] += energy.a;
        }
        float margin = median_factor * select_median(requests, link_count);
        for (int link = 0; link < link_count; link++)
            factors[link] = fmin(factors[link], solve_factor(energies[link], limits[link] + margin));
    }
    float min_reported_size = flows->min_reported_ratio * select_median(sizes, link_count);
    for (int link = 0; link < link_count; link++) {
        float *sums = flows->difference_sums + 2 * flows->rows[link], size = sizes[link] + removed[link];
        /* In units of the difference that the limits on single values leave, so that a value far
         * beyond its limit is reported even if its window rarely closes. In a cycle of few windows that
         * difference can be 0, so the unit is at least the energy that any link may have. */
        int is_abnormal = size > min_reported_size;
        float unit = fmaxf(sizes[link], fminf(size, flows->energy_limits[link]));
        float request = is_abnormal ? fminf(sqrtf(size / unit), MAX_REQUEST_RATIO) : 1;
        sums[0] = flows->retention * sums[0] + (is_abnormal ? request - factors[link] : 0);
        sums[1] = flows->retention * sums[1] + request;
        for (int flow = 0; flow < FLOW_COUNT; flow++)
            add_multiple(link_flows[link] + flow * count, differences[link] + flow % CHANNEL_COUNT * count,
                         factors[link], count);
    }
}

/* A row of `history` has one parameter's variance of the long flow, and then each link's long flow. */
static PyObject *start_flows(PyObject *self, PyObject *args) {
    BUFFER(flow_buffer); BUFFER(weight_buffer); BUFFER(peak_buffer); BUFFER(history_buffer); BUFFER(old_flows);
    BUFFER(old_indexes); BUFFER(indexes); BUFFER(scale_buffer); BUFFER(snr_buffer); BUFFER(duration_buffer);
    Py_ssize_t link_count;
    float time_scales, min_scale, min_peak_share;
    if (!PyArg_ParseTuple(args, "w*w*w*w*n" "y*y*y*y*y*y*fff", &flow_buffer, &weight_buffer, &peak_buffer,
                          &history_buffer, &link_count, &old_flows, &old_indexes, &indexes, &scale_buffer, &snr_buffer,
                          &duration_buffer, &time_scales, &min_scale, &min_peak_share))
        return NULL;
    REQUIRE(0 < link_count && link_count <= UINT8_MAX);
    Py_ssize_t count = COUNT(peak_buffer, float), old_count = COUNT(old_flows, float) / (link_count * FLOW_COUNT);
    Py_ssize_t start = count - COUNT(indexes, int64_t), old_start = old_count - COUNT(old_indexes, int64_t);
    Py_ssize_t parameter_count = COUNT(history_buffer, float) / (1 + link_count);
    REQUIRE(start >= 0 && COUNT(snr_buffer, float) == count - start && duration_buffer.len == snr_buffer.len);
    REQUIRE(COUNT(weight_buffer, float) == FLOW_COUNT * count && flow_buffer.len == link_count * weight_buffer.len);
    REQUIRE(COUNT(scale_buffer, float) == CHANNEL_COUNT * count && old_start >= 0);
    REQUIRE(are_indexes_below(&indexes, parameter_count) && are_indexes_below(&old_indexes, parameter_count));
    float *history = history_buffer.buf, *weights = weight_buffer.buf, *peaks = peak_buffer.buf;
    const float *scales = scale_buffer.buf;
    for (Py_ssize_t i = old_start; i < old_count; i++) {
        float *row = history + (1 + link_count) * ((int64_t *)old_indexes.buf)[i - old_start];
        for (int link = 0; link < link_count; link++)
            row[1 + link] = ((float *)old_flows.buf)[(link * FLOW_COUNT + CHANNEL_COUNT) * old_count + i];
    }
    memset(flow_buffer.buf, 0, flow_buffer.len);
    for (Py_ssize_t i = 0; i < start; i++) peaks[i] = INFINITY;
    for (Py_ssize_t i = start; i < count; i++) {
        float *row = history + (1 + link_count) * ((int64_t *)indexes.buf)[i - start];
        float retention = expf(-((float *)duration_buffer.buf)[i - start] / time_scales);
        for (int link = 0; link < link_count; link++)
            ((float *)flow_buffer.buf)[(link * FLOW_COUNT + CHANNEL_COUNT) * count + i] = retention * row[1 + link];
        row[0] = compute_square(scales[i]) + compute_square(retention) * row[0];
        for (int flow = 0; flow < CHANNEL_COUNT; flow++) weights[flow * count + i] /= compute_square(scales[flow * count + i]);
        weights[CHANNEL_COUNT * count + i] /= row[0];
        float peak_share = ((float *)snr_buffer.buf)[i - start] / min_scale;
        peaks[i] = sqrtf(row[0]) * select_min(select_max(peak_share, min_peak_share), 1);
    }
    Py_RETURN_NONE;
}
