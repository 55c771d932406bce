/* Encodes and merges parts of the shared state, for learning.state. Its table is (channel, column).
 * tests/learning/averaging_twin.py states the arithmetic. */
#include "sources.h"

INLINE void average_block(Block votes, int vote_count, int trimmed_count, int size, float *means) {
    sort_columns(votes, vote_count, size);
    for (int vote = trimmed_count + 1; vote < vote_count - trimmed_count; vote++)
        for (int i = 0; i < size; i++) votes[trimmed_count][i] += votes[vote][i];
    for (int i = 0; i < size; i++) means[i] = votes[trimmed_count][i] / (vote_count - 2 * trimmed_count);
}

INLINE float limit_value(float value, float low, float high) {
    return value < high ? (value > low ? value : low) : high;
}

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
    Block votes[CHANNEL_COUNT];
    float own[CHANNEL_COUNT][BLOCK_SIZE], means[BLOCK_SIZE];
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        for (int i = 0; i < size; i++) own[channel][i] = merge->table[channel * merge->column_count + columns[i]];
        for (int i = 0; i < size; i++) own[channel][i] = compute_code(own[channel][i], merge->codes_per_unit[channel]);
        for (int k = 0; k < merge->vote_count; k++) memcpy(votes[channel][k], own[channel], size * sizeof(float));
    }
    for (int k = 0; k < sources->count; k++)
        for (Run run = {0}; advance_run(&run, sources->items + k, columns, size);)
            for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
                const int16_t *codes = sources->items[k].codes.buf;
                Py_ssize_t position = channel * COUNT(sources->items[k].columns, int64_t) + run.position;
                for (int i = 0; i < run.size; i++) votes[channel][k][run.start + i] = codes[position + i];
            }
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        average_block(votes[channel], merge->vote_count, merge->trimmed_count, size, means);
        for (int i = 0; i < size; i++) {
            Py_ssize_t rest = merge->column_count - columns[i];
            int bound = 3 * channel + (rest <= 2 ? 2 : rest == 3 || columns[i] == 0);
            float code = rintf(select_min(select_max(means[i], merge->min_codes[bound]), merge->max_codes[bound]));
            float change = (code - own[channel][i]) / merge->codes_per_unit[channel];
            merge->table[channel * merge->column_count + columns[i]] += change;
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
        REQUIRE(are_indexes_below(&source->columns, merge.column_count));
    uint8_t *counts = PyMem_Calloc(merge.column_count, 1);
    if (!counts) return PyErr_NoMemory();
    for (Source *source = sources.items; source < sources.items + sources.count; source++)
        for (Py_ssize_t i = 0; i < COUNT(source->columns, int64_t); i++) counts[((int64_t *)source->columns.buf)[i]]++;
    int32_t merged_count = 0;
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

static PyObject *list_disputes(PyObject *self, PyObject *args) {
    BUFFER(weights);
    Sources sources __attribute__((cleanup(release_sources))) = {0};
    PyObject *list;
    float codes_per_unit, min_distance;
    if (!PyArg_ParseTuple(args, "y*O!ff", &weights, &PyList_Type, &list, &codes_per_unit, &min_distance)) return NULL;
    REQUIRE(parse_sources(list, sizeof(int16_t), &sources));
    Py_ssize_t max_count = 0, count = 0;
    for (int k = 0; k < sources.count; k++) max_count += COUNT(sources.items[k].columns, int64_t);
    struct { int32_t index; float distance; } *disputes = PyMem_Malloc(max_count * sizeof *disputes);
    if (!disputes) return PyErr_NoMemory();
    for (Source *source = sources.items; source < sources.items + sources.count; source++)
        for (Py_ssize_t i = 0; i < COUNT(source->columns, int64_t); i++) {
            uint64_t index = ((uint64_t *)source->columns.buf)[i];
            if (index >= (uint64_t)COUNT(weights, float)) continue;
            float distance = fabsf(((int16_t *)source->codes.buf)[i] / codes_per_unit - ((float *)weights.buf)[index]);
            if (distance > min_distance) disputes[count].index = index, disputes[count++].distance = distance;
        }
    PyObject *result = PyBytes_FromStringAndSize((char *)disputes, count * sizeof *disputes);
    PyMem_Free(disputes);
    return result;
}

INLINE uint8_t *write_uint16(uint8_t *bytes, uint16_t value) {
    bytes[0] = value, bytes[1] = value >> 8;
    return bytes + 2;
}

VECTORIZED static void write_codes(uint8_t *restrict bytes, const float *row, const int64_t *columns, Py_ssize_t count,
                                   float codes_per_unit) {
    for (Py_ssize_t i = 0; i < count; i++) write_uint16(bytes + 2 * i, (int32_t)compute_code(row[columns[i]], codes_per_unit));
}

static PyObject *encode_part(PyObject *self, PyObject *args) {
    BUFFER(table); BUFFER(indexes); BUFFER(extra_columns); BUFFER(units);
    if (!PyArg_ParseTuple(args, "y*y*y*y*", &table, &indexes, &extra_columns, &units)) return NULL;
    Py_ssize_t column_count = COUNT(table, float) / CHANNEL_COUNT;
    Py_ssize_t count = COUNT(indexes, int64_t), extra_count = COUNT(extra_columns, int64_t);
    REQUIRE(COUNT(units, float) == CHANNEL_COUNT && indexes.itemsize == sizeof(int64_t));
    REQUIRE(are_indexes_below(&indexes, column_count) && are_indexes_below(&extra_columns, column_count));
    PyObject *result = PyBytes_FromStringAndSize(NULL, 2 * (count + CHANNEL_COUNT * (count + extra_count)));
    if (!result) return NULL;
    uint8_t *bytes = (uint8_t *)PyBytes_AsString(result);
    for (Py_ssize_t i = 0; i < count; i++) bytes = write_uint16(bytes, ((int64_t *)indexes.buf)[i]);
    for (int channel = 0; channel < CHANNEL_COUNT; channel++, bytes += 2 * (count + extra_count)) {
        float *row = (float *)table.buf + channel * column_count, unit = ((float *)units.buf)[channel];
        write_codes(bytes, row, indexes.buf, count, unit);
        write_codes(bytes + 2 * count, row, extra_columns.buf, extra_count, unit);
    }
    return result;
}

DEFINE_MODULE(_states, METHOD(merge_parts), METHOD(list_disputes), METHOD(encode_part))
