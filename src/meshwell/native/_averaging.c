/* Robust means across neighbors, for learning.averaging and learning.state.
 * A matrix is (channel, column). Lists of columns increase. */
#include "averaging_flows.h"

enum { BLOCK_SIZE = 64 };

typedef float Block[MAX_SOURCE_COUNT][BLOCK_SIZE];
typedef struct {
    Py_buffer columns, codes;
    Py_ssize_t position;
} Source;
typedef struct {
    Source items[MAX_SOURCE_COUNT];
    int count;
} Sources;

static void release_sources(Sources *sources) {
    for (int i = 0; i < sources->count; i++) {
        PyBuffer_Release(&sources->items[i].columns);
        PyBuffer_Release(&sources->items[i].codes);
    }
}

/* Returns whether `list` holds pairs of int64 columns and codes of `code_size` bytes. */
static int parse_sources(PyObject *list, Py_ssize_t code_size, Sources *sources) {
    while (sources->count < Py_MIN(PyList_Size(list), MAX_SOURCE_COUNT)) {
        Source *source = sources->items + sources->count;
        PyObject *pair = PyList_GetItem(list, sources->count);
        if (!PyArg_ParseTuple(pair, "y*y*", &source->columns, &source->codes)) return 0;
        sources->count++;
        if (source->codes.len != CHANNEL_COUNT * code_size * COUNT(source->columns, int64_t)) return 0;
    }
    return sources->count > 0 && sources->count == PyList_Size(list);
}

/* Sets the positions of `size` further `columns` in `source`, or -1 where it lacks one. */
INLINE void find_columns(Source *source, const int64_t *columns, int size, int *positions) {
    const int64_t *other = source->columns.buf;
    Py_ssize_t k = source->position, count = COUNT(source->columns, int64_t);
    for (int i = 0; i < size; i++) {
        while (k < count && other[k] < columns[i]) k++;
        positions[i] = k < count && other[k] == columns[i] ? k++ : -1;
    }
    source->position = k;
}

INLINE void sort_columns(Block block, int source_count) {
    for (int end = 1; end < source_count; end++)
        for (int source = end; source > 0; source--)
            for (int i = 0; i < BLOCK_SIZE; i++) {
                float first = block[source - 1][i], second = block[source][i];
                block[source - 1][i] = first < second ? first : second;
                block[source][i] = first > second ? first : second;
            }
}

/* Replaces `size` columns by their deviations from the column's median, each within its limit.
 * Adds the energy that this removes from each source to `removed`. */
VECTORIZED static void limit_block(float *values, Py_ssize_t stride, int source_count, int size,
                                   float *medians, const float *scales, const float *limits,
                                   float range_factor, const float *weights, float *removed) {
    Block sorted = {0};
    for (int source = 0; source < source_count; source++)
        memcpy(sorted[source], values + source * stride, size * sizeof(float));
    sort_columns(sorted, source_count);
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
static void decode_sources(float *values, Sources *sources, const float *table, Py_ssize_t probe_count) {
    const int64_t *columns = sources->items[0].columns.buf;
    Py_ssize_t count = COUNT(sources->items[0].columns, int64_t);
    for (int k = 0; k < sources->count; k++, values += CHANNEL_COUNT * count) {
        Source *source = sources->items + k;
        for (Py_ssize_t start = 0; start < count; start += BLOCK_SIZE) {
            int positions[BLOCK_SIZE], size = Py_MIN(BLOCK_SIZE, count - start);
            find_columns(source, columns + start, size, positions);
            for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
                uint8_t *codes = (uint8_t *)source->codes.buf + channel * COUNT(source->columns, int64_t);
                float *row = values + channel * count + start;
                for (int i = 0; i < size; i++) row[i] = positions[i] < 0 ? 0 : table[codes[positions[i]]];
            }
        }
        float *variances = values + 2 * count;
        for (Py_ssize_t i = probe_count; i < count; i++) variances[i] = variances[i] > 0 ? variances[i] : 0;
    }
}

/* As learning.payload.encode_values. */
VECTORIZED static void encode_values(uint8_t *codes, const float *values, Py_ssize_t count, float unit,
                                     float codes_per_neper) {
    for (Py_ssize_t i = 0; i < count; i++) {
        float size = fabsf(values[i]) / unit;
        float steps = compute_log2(size + sqrtf(size * size + 1)) * (float)M_LN2 * codes_per_neper;
        steps = steps < 128 ? steps : 128;
        float code = copysignf(steps, values[i]) + 128.5f;
        codes[i] = code < 255 ? code : 255;
    }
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
    for (Py_ssize_t i = 0; i < size; i++) {
        float own = mixed[i] + values[i]; /* the median and the learner's own deviation */
        mixed[i] = own + momentum * (own - earlier[i]);
        earlier[i] = own;
    }
    for (int k = 1; k < sources.count; k++)
        add_multiple(mixed, values + k * size, factors[k - 1] * (1 + momentum) / degree, size);
    PyMem_Free(values);
    PyObject *codes = PyBytes_FromStringAndSize(NULL, size);
    if (codes) encode_values((uint8_t *)PyBytes_AsString(codes), mixed, size, unit, codes_per_neper);
    return codes;
}

INLINE void average_block(Block votes, int vote_count, int trimmed_count, int size, float *means) {
    sort_columns(votes, vote_count);
    for (int vote = trimmed_count + 1; vote < vote_count - trimmed_count; vote++)
        for (int i = 0; i < BLOCK_SIZE; i++) votes[trimmed_count][i] += votes[vote][i];
    for (int i = 0; i < size; i++) means[i] = votes[trimmed_count][i] / (vote_count - 2 * trimmed_count);
}

INLINE float limit_value(float value, float low, float high) {
    return value < high ? (value > low ? value : low) : high;
}

/* As SharedState._compute_codes. */
INLINE float compute_code(float value, float codes_per_unit) {
    return rintf(limit_value(value * codes_per_unit, -INT16_MAX, INT16_MAX));
}

typedef struct {
    float *table;
    Py_ssize_t column_count;
    const float *codes_per_unit, *min_codes, *max_codes;
    int vote_count, trimmed_count;
} Merge;

VECTORIZED static void merge_block(const Merge *merge, Sources *sources, const int64_t *columns, int size,
                                   float *weight_changes) {
    int positions[MAX_SOURCE_COUNT][BLOCK_SIZE];
    for (int k = 0; k < merge->vote_count; k++) /* Sources from sources->count on are empty. */
        find_columns(sources->items + k, columns, size, positions[k]);
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        float *row = merge->table + channel * merge->column_count, own[BLOCK_SIZE], means[BLOCK_SIZE];
        Block votes = {0};
        for (int i = 0; i < size; i++) own[i] = compute_code(row[columns[i]], merge->codes_per_unit[channel]);
        for (int k = 0; k < merge->vote_count; k++) {
            const int16_t *codes = sources->items[k].codes.buf;
            Py_ssize_t offset = channel * COUNT(sources->items[k].columns, int64_t);
            for (int i = 0; i < size; i++) votes[k][i] = positions[k][i] < 0 ? own[i] : codes[offset + positions[k][i]];
        }
        average_block(votes, merge->vote_count, merge->trimmed_count, size, means);
        for (int i = 0; i < size; i++) {
            Py_ssize_t rest = merge->column_count - columns[i];
            int bound = 3 * channel + (rest == 1 ? 2 : rest == 2 || columns[i] == 0);
            float code = rintf(limit_value(means[i], merge->min_codes[bound], merge->max_codes[bound]));
            float change = (code - own[i]) / merge->codes_per_unit[channel];
            row[columns[i]] += change;
            if (channel == 0) weight_changes[i] = change;
        }
    }
}

static PyObject *merge_parts(PyObject *self, PyObject *args) {
    BUFFER(table); BUFFER(units); BUFFER(min_codes); BUFFER(max_codes);
    Sources sources __attribute__((cleanup(release_sources))) = {0};
    PyObject *list;
    int quorum, vote_count, trimmed_count;
    if (!PyArg_ParseTuple(args, "w*O!iiiy*y*y*", &table, &PyList_Type, &list, &quorum, &vote_count, &trimmed_count,
                          &units, &min_codes, &max_codes))
        return NULL;
    REQUIRE(parse_sources(list, sizeof(int16_t), &sources) && quorum > 0);
    REQUIRE(sources.count <= vote_count && vote_count <= MAX_SOURCE_COUNT);
    REQUIRE(0 <= trimmed_count && trimmed_count < vote_count - trimmed_count);
    REQUIRE(COUNT(units, float) == CHANNEL_COUNT && min_codes.len == 3 * units.len && max_codes.len == min_codes.len);
    Merge merge = {table.buf, COUNT(table, float) / CHANNEL_COUNT, units.buf, min_codes.buf, max_codes.buf,
                   vote_count, trimmed_count};
    for (Source *source = sources.items; source < sources.items + sources.count; source++)
        for (Py_ssize_t i = 0; i < COUNT(source->columns, int64_t); i++)
            REQUIRE(((uint64_t *)source->columns.buf)[i] < (uint64_t)merge.column_count);
    uint8_t *counts = PyMem_Calloc(merge.column_count, 1);
    if (!counts) return PyErr_NoMemory();
    for (Source *source = sources.items; source < sources.items + sources.count; source++)
        for (Py_ssize_t i = 0; i < COUNT(source->columns, int64_t); i++) counts[((int64_t *)source->columns.buf)[i]]++;
    Py_ssize_t merged_count = 0;
    for (Py_ssize_t column = 0; column < merge.column_count; column++) merged_count += counts[column] >= quorum;
    PyObject *changes = PyBytes_FromStringAndSize(NULL, merged_count * sizeof(float));
    for (Py_ssize_t start = 0, column = 0; changes && start < merged_count; start += BLOCK_SIZE) {
        int64_t columns[BLOCK_SIZE];
        int size = Py_MIN(BLOCK_SIZE, merged_count - start);
        for (int i = 0; i < size; i += counts[column++] >= quorum) columns[i] = column;
        merge_block(&merge, &sources, columns, size, (float *)PyBytes_AsString(changes) + start);
    }
    PyMem_Free(counts);
    return changes;
}

DEFINE_MODULE(_averaging, METHOD(mix_step), METHOD(merge_parts))
