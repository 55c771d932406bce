/* Robust means across neighbors, for learning.averaging.
 * A matrix is (channel, column). Lists of columns increase. */
#include "averaging_mutes.h"

/* Replaces `size` columns by their deviations from the column's median, each within its limit.
 * Adds the energy that this removes from each source to `removed`. */
VECTORIZED static void limit_block(float *values, Py_ssize_t stride, int source_count, int size,
                                   float *medians, const float *scales, const float *limits,
                                   float range_factor, const float *weights, float *removed) {
    Block sorted;
    for (int source = 0; source < source_count; source++)
        memcpy(sorted[source], values + source * stride, size * sizeof(float));
    sort_columns(sorted, source_count, size);
    const float *low = sorted[source_count / 3], *high = sorted[source_count - 1 - source_count / 3];
    for (int i = 0; i < size; i++)
        medians[i] = (sorted[(source_count - 1) / 2][i] + sorted[source_count / 2][i]) / 2;
    for (int source = 0; source < source_count; source++, values += stride) {
        float energy = 0;
#pragma omp simd reduction(+ : energy)
        for (int i = 0; i < size; i++) {
            float limit = limits[source] * scales[i] + range_factor * (high[i] - low[i]);
            float deviation = values[i] - medians[i], excess = fabsf(deviation) - limit;
            energy += weights[i] * excess * (excess > 0 ? excess : 0);
            deviation = deviation < limit ? deviation : limit;
            values[i] = deviation > -limit ? deviation : -limit;
        }
        removed[source] += energy;
    }
}

/* Scales one source's deviations in `size` columns, until the mean square of their negative parts
 * is at most `limit`. */
static void limit_levels(float *deviations, Py_ssize_t count, int size, float limit) {
    float energy = 0;
    for (float *row = deviations; row < deviations + CHANNEL_COUNT * count; row += count)
        for (int i = 0; i < size; i++) energy += row[i] < 0 ? row[i] * row[i] / (CHANNEL_COUNT * size) : 0;
    for (float *row = deviations; energy > limit && row < deviations + CHANNEL_COUNT * count; row += count)
        for (int i = 0; i < size; i++) row[i] *= sqrtf(limit / energy);
}

/* Decodes each source into the first one's columns. A column that it lacks becomes zero, and so
 * does a negative variance. */
VECTORIZED static void decode_sources(float *restrict values, Sources *sources, const float *table,
                                      Py_ssize_t probe_count) {
    const int64_t *columns = sources->items[0].columns.buf;
    Py_ssize_t count = COUNT(sources->items[0].columns, int64_t);
    for (int k = 0; k < sources->count; k++, values += CHANNEL_COUNT * count) {
        Source *source = sources->items + k;
        memset(values, 0, CHANNEL_COUNT * count * sizeof(float));
        for (Run run = {0}; advance_run(&run, source, columns, count);)
            for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
                const uint8_t *codes = (uint8_t *)source->codes.buf + channel * COUNT(source->columns, int64_t);
#pragma GCC unroll 8
                for (Py_ssize_t i = 0; i < run.size; i++)
                    values[channel * count + run.start + i] = table[codes[run.position + i]];
            }
        for (Py_ssize_t i = 2 * count + probe_count; i < 3 * count; i++) values[i] = select_max(values[i], 0);
    }
}

/* `values` has the learner's own deviations, and `mixed` the medians. */
VECTORIZED static void add_momentum(float *restrict mixed, float *restrict earlier, const float *values, float momentum,
                                    Py_ssize_t size) {
    for (Py_ssize_t i = 0; i < size; i++) {
        float own = mixed[i] + values[i];
        mixed[i] = own + momentum * (own - earlier[i]);
        earlier[i] = own;
    }
}

/* The codes of learning.payload. */
VECTORIZED static void fill_codes(uint8_t *codes, const float *values, Py_ssize_t count, float unit,
                                     float codes_per_neper) {
    for (Py_ssize_t i = 0; i < count; i++) {
        float size = fabsf(values[i]) / unit;
        float steps = compute_log2(size + sqrtf(size * size + 1)) * (float)M_LN2 * codes_per_neper;
        steps = steps < 128 ? steps : 128;
        float code = copysignf(steps, values[i]) + 128.5f;
        codes[i] = code < 255 ? code : 255;
    }
}

static PyObject *encode_values(PyObject *self, PyObject *args) {
    BUFFER(values);
    float unit, codes_per_neper;
    if (!PyArg_ParseTuple(args, "y*ff", &values, &unit, &codes_per_neper)) return NULL;
    PyObject *codes = PyBytes_FromStringAndSize(NULL, COUNT(values, float));
    if (codes) fill_codes((uint8_t *)PyBytes_AsString(codes), values.buf, COUNT(values, float), unit, codes_per_neper);
    return codes;
}

static PyObject *mix_step(PyObject *self, PyObject *args) {
    BUFFER(mixed_buffer); BUFFER(earlier_buffer); BUFFER(scales); BUFFER(table); BUFFER(limits);
    BUFFER(flow_buffer); BUFFER(difference_sums); BUFFER(rows); BUFFER(weights); BUFFER(peaks);
    BUFFER(energy_limits); BUFFER(peak_factors); BUFFER(level_limits);
    Sources sources __attribute__((cleanup(release_sources))) = {0};
    PyObject *list;
    Py_ssize_t level_start, probe_count;
    float degree, momentum, unit, codes_per_neper, range_factor, median_factor, min_reported_ratio, retention;
    if (!PyArg_ParseTuple(args, "w*w*y*O!nnff" "y*ff" "y*y*ff" "w*w*y*y*y*y*y*ff", &mixed_buffer, &earlier_buffer,
                          &scales, &PyList_Type, &list, &level_start, &probe_count, &degree, &momentum, &table,
                          &unit, &codes_per_neper, &limits, &level_limits, &range_factor, &median_factor,
                          &flow_buffer, &difference_sums, &rows, &weights, &peaks, &energy_limits, &peak_factors,
                          &min_reported_ratio, &retention))
        return NULL;
    REQUIRE(parse_sources(list, 1, &sources) && COUNT(table, float) == 256);
    Py_ssize_t count = COUNT(sources.items[0].columns, int64_t), size = CHANNEL_COUNT * count;
    REQUIRE(COUNT(scales, float) == size && mixed_buffer.len == scales.len && earlier_buffer.len == scales.len);
    REQUIRE(0 <= level_start && level_start <= probe_count && probe_count <= count);
    REQUIRE(COUNT(limits, float) == 2 * CHANNEL_COUNT * sources.count && COUNT(level_limits, float) == sources.count);
    REQUIRE(rows.len == sources.count - 1 && COUNT(peak_factors, float) == rows.len);
    REQUIRE(COUNT(energy_limits, float) == ENERGY_COUNT * rows.len);
    REQUIRE(COUNT(peaks, float) == count && COUNT(weights, float) == FLOW_COUNT * count);
    Flows flows = {flow_buffer.buf, difference_sums.buf, rows.buf, weights.buf, peaks.buf,
                   energy_limits.buf, peak_factors.buf, min_reported_ratio, retention};
    for (const uint8_t *row = flows.rows; row < flows.rows + rows.len; row++)
        REQUIRE(*row < COUNT(difference_sums, float) / 2 && (*row + 1) * FLOW_COUNT * count <= COUNT(flow_buffer, float));
    float *values = PyMem_New(float, sources.count * size), factors[MAX_SOURCE_COUNT], removed[MAX_SOURCE_COUNT] = {0};
    if (!values) return PyErr_NoMemory();
    float *mixed = mixed_buffer.buf, *earlier = earlier_buffer.buf;

    decode_sources(values, &sources, table.buf, probe_count);
    for (Py_ssize_t start = 0, end; start < count; start = end) {
        int is_probe = start < probe_count;
        end = Py_MIN(start + BLOCK_SIZE, is_probe ? probe_count : count);
        for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
            Py_ssize_t offset = channel * count + start;
            float *source_limits = (float *)limits.buf + (is_probe * CHANNEL_COUNT + channel) * sources.count;
            limit_block(values + offset, size, sources.count, end - start, mixed + offset,
                        (float *)scales.buf + offset, source_limits, is_probe ? 0 : range_factor,
                        flows.weights + offset, removed);
        }
    }
    for (int k = 0; k < sources.count; k++)
        limit_levels(values + k * size + level_start, count, probe_count - level_start, ((float *)level_limits.buf)[k]);
    admit_differences(values, factors, removed + 1, &flows, median_factor, sources.count - 1, count);
    add_momentum(mixed, earlier, values, momentum, size);
    for (int k = 1; k < sources.count; k++)
        add_multiple(mixed, values + k * size, factors[k - 1] * (1 + momentum) / degree, size);
    PyMem_Free(values);
    PyObject *codes = PyBytes_FromStringAndSize(NULL, size);
    if (codes) fill_codes((uint8_t *)PyBytes_AsString(codes), mixed, size, unit, codes_per_neper);
    return codes;
}

DEFINE_MODULE(_averaging, METHOD(encode_values), METHOD(mix_step), METHOD(start_flows), METHOD(add_median_differences),
              METHOD(compute_correlations))
