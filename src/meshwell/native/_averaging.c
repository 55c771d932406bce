/* The per-round loops of learning.averaging. Matrices are row-major. */
#include "native.h"

#define MAX_SOURCE_COUNT 16
#define BLOCK_SIZE 64

/* Decodes a neighbor's (channel, its column) codes into (channel, own column) values. Both lists of
 * columns increase. A column that the neighbor lacks becomes zero. */
static PyObject *decode_columns(PyObject *self, PyObject *args) {
    BUFFER(values); BUFFER(own_columns); BUFFER(codes); BUFFER(code_columns); BUFFER(table);
    if (!PyArg_ParseTuple(args, "w*y*y*y*y*", &values, &own_columns, &codes, &code_columns, &table))
        return NULL;
    Py_ssize_t own_count = COUNT(own_columns, int64_t), code_count = COUNT(code_columns, int64_t);
    REQUIRE(COUNT(values, float) == 3 * own_count && codes.len == 3 * code_count);
    REQUIRE(COUNT(table, float) == 256);
    const int64_t *own = own_columns.buf, *other = code_columns.buf;
    const uint8_t *source = codes.buf;
    float *target = values.buf, *decoded = table.buf;
    for (Py_ssize_t i = 0, k = 0; i < own_count; i++) {
        while (k < code_count && other[k] < own[i]) k++;
        int is_present = k < code_count && other[k] == own[i];
        for (int channel = 0; channel < 3; channel++)
            target[channel * own_count + i] = is_present ? decoded[source[channel * code_count + k]] : 0;
    }
    Py_RETURN_NONE;
}

/* Replaces `size` columns by their deviations from the column's median, each within its limit. */
VECTORIZED static void limit_block(float *values, Py_ssize_t stride, int source_count, int size,
                                   float *medians, const float *scales, const float *limits,
                                   float range_factor) {
    float sorted[MAX_SOURCE_COUNT][BLOCK_SIZE] = {0};
    for (int source = 0; source < source_count; source++)
        memcpy(sorted[source], values + source * stride, size * sizeof(float));
    for (int end = 1; end < source_count; end++)
        for (int source = end; source > 0; source--)
            for (int i = 0; i < BLOCK_SIZE; i++) {
                float first = sorted[source - 1][i], second = sorted[source][i];
                sorted[source - 1][i] = first < second ? first : second;
                sorted[source][i] = first < second ? second : first;
            }
    const float *low = sorted[source_count / 3], *high = sorted[source_count - 1 - source_count / 3];
    for (int i = 0; i < size; i++)
        medians[i] = (sorted[(source_count - 1) / 2][i] + sorted[source_count / 2][i]) / 2;
    for (int source = 0; source < source_count; source++, values += stride)
        for (int i = 0; i < size; i++) {
            float limit = limits[source] * scales[i] + range_factor * (high[i] - low[i]);
            float deviation = values[i] - medians[i];
            deviation = deviation < limit ? deviation : limit;
            values[i] = deviation > -limit ? deviation : -limit;
        }
}

static PyObject *limit_deviations(PyObject *self, PyObject *args) {
    BUFFER(values); BUFFER(medians); BUFFER(scales); BUFFER(limits);
    Py_ssize_t start, end;
    float range_factor;
    if (!PyArg_ParseTuple(args, "w*w*y*y*fnn", &values, &medians, &scales, &limits, &range_factor,
                          &start, &end))
        return NULL;
    Py_ssize_t column_count = COUNT(scales, float) / 3, source_count = COUNT(limits, float) / 3;
    REQUIRE(0 < source_count && source_count <= MAX_SOURCE_COUNT);
    REQUIRE(0 <= start && end <= column_count && medians.len == scales.len);
    REQUIRE(COUNT(values, float) == source_count * 3 * column_count);
    for (int channel = 0; channel < 3; channel++)
        for (Py_ssize_t column = start; column < end; column += BLOCK_SIZE) {
            Py_ssize_t offset = channel * column_count + column;
            limit_block((float *)values.buf + offset, 3 * column_count, source_count,
                        Py_MIN(BLOCK_SIZE, end - column), (float *)medians.buf + offset,
                        (float *)scales.buf + offset, (float *)limits.buf + channel * source_count,
                        range_factor);
        }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_averaging, METHOD(decode_columns), METHOD(limit_deviations))
