/* The per-round loop of learning.flows, which states the limits. */
#include "native.h"

/* A link has a flow for each channel in this cycle, and then the long flow of its scores. */
enum { CHANNEL_COUNT = 3, FLOW_COUNT = 4, MAX_LINK_COUNT = 16 };

/* Once `factor` of a pull is added, a flow's energy is a * factor^2 + 2 * b * factor + c. */
typedef struct { float a, b, c; } Energy;

VECTORIZED static Energy compute_energy(const float *pulls, const float *flows,
                                        const float *weights, Py_ssize_t count) {
    float a = 0, b = 0, c = 0;
#pragma omp simd reduction(+ : a, b, c)
    for (Py_ssize_t i = 0; i < count; i++) {
        a += weights[i] * pulls[i] * pulls[i];
        b += weights[i] * pulls[i] * flows[i];
        c += weights[i] * flows[i] * flows[i];
    }
    return (Energy){a, b, c};
}

/* Turns a link's deviations from the median into pulls. A score may always pull to the median. */
VECTORIZED static void compute_pulls(float *pulls, const float *own, const float *long_flows,
                                     const float *peaks, float peak_factor, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < CHANNEL_COUNT * count; i++) pulls[i] -= own[i];
    for (Py_ssize_t i = 0; i < count; i++) {
        float peak = peak_factor * peaks[i], low = -peak - long_flows[i], high = peak - long_flows[i];
        float max_low = own[i] > 0 ? -own[i] : 0, min_high = own[i] < 0 ? -own[i] : 0;
        low = low < max_low ? low : max_low;
        high = high > min_high ? high : min_high;
        float pull = pulls[i] < high ? pulls[i] : high;
        pulls[i] = pull > low ? pull : low;
    }
}

VECTORIZED static void add_multiple(float *sums, const float *terms, float factor, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) sums[i] += factor * terms[i];
}

static float select_median(const float *values, int count) {
    float sorted[MAX_LINK_COUNT] = {0};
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

static PyObject *admit_pulls(PyObject *self, PyObject *args) {
    BUFFER(values); BUFFER(factors); BUFFER(flows); BUFFER(rows); BUFFER(weights); BUFFER(peaks);
    BUFFER(limits);
    float median_factor;
    if (!PyArg_ParseTuple(args, "w*w*w*y*y*y*y*f", &values, &factors, &flows, &rows, &weights, &peaks,
                          &limits, &median_factor))
        return NULL;
    Py_ssize_t count = COUNT(peaks, float), link_count = rows.len;
    REQUIRE(link_count <= MAX_LINK_COUNT && COUNT(weights, float) == FLOW_COUNT * count);
    REQUIRE(factors.len == limits.len && COUNT(limits, float) == 2 * link_count);
    REQUIRE(COUNT(values, float) == (1 + link_count) * CHANNEL_COUNT * count);
    float *pulls[MAX_LINK_COUNT], *link_flows[MAX_LINK_COUNT], *factor = factors.buf, *limit = limits.buf;
    for (int link = 0; link < link_count; link++) {
        int row = ((uint8_t *)rows.buf)[link];
        REQUIRE((row + 1) * FLOW_COUNT * count <= COUNT(flows, float));
        pulls[link] = (float *)values.buf + (1 + link) * CHANNEL_COUNT * count;
        link_flows[link] = (float *)flows.buf + row * FLOW_COUNT * count;
        compute_pulls(pulls[link], values.buf, link_flows[link] + CHANNEL_COUNT * count, peaks.buf,
                      limit[link_count + link], count);
        factor[link] = 1;
    }
    float sizes[MAX_LINK_COUNT] = {0}, requests[MAX_LINK_COUNT];
    for (int flow = 0; flow < FLOW_COUNT; flow++) {
        Energy energies[MAX_LINK_COUNT];
        for (int link = 0; link < link_count; link++) {
            Energy energy = energies[link] =
                compute_energy(pulls[link] + flow % CHANNEL_COUNT * count, link_flows[link] + flow * count,
                               (float *)weights.buf + flow * count, count);
            requests[link] = energy.a + 2 * energy.b + energy.c;
            sizes[link] += energy.a;
        }
        float margin = median_factor * select_median(requests, link_count);
        for (int link = 0; link < link_count; link++)
            factor[link] = fmin(factor[link], solve_factor(energies[link], limit[link] + margin));
    }
    float median_size = select_median(sizes, link_count) + 1e-12;
    for (int link = 0; link < link_count; link++) {
        factor[link_count + link] = sizes[link] / median_size;
        for (int flow = 0; flow < FLOW_COUNT; flow++)
            add_multiple(link_flows[link] + flow * count, pulls[link] + flow % CHANNEL_COUNT * count,
                         factor[link], count);
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_flows, METHOD(admit_pulls))
