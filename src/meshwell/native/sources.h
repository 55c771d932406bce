/* The codes of several members, each a (channel, column) matrix with its own increasing columns. */
#pragma once
#include "float_math.h"

enum { CHANNEL_COUNT = 3, MAX_SOURCE_COUNT = 16, BLOCK_SIZE = 256 };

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

/* Consecutive columns that a source also has, from its own `position` on. */
typedef struct { Py_ssize_t start, position, size; } Run;

/* Replaces `run` by the next one in `columns`, and returns whether there is one. */
INLINE int advance_run(Run *run, Source *source, const int64_t *columns, Py_ssize_t count) {
    const int64_t *other = source->columns.buf;
    Py_ssize_t i = run->start + run->size, k = source->position, size = 0;
    Py_ssize_t other_count = COUNT(source->columns, int64_t);
    while (i < count && k < other_count && other[k] != columns[i]) other[k] < columns[i] ? k++ : i++;
    Py_ssize_t max_size = Py_MIN(count - i, other_count - k);
    if (max_size && !memcmp(other + k, columns + i, max_size * sizeof *other)) size = max_size;
    while (size < max_size && other[k + size] == columns[i + size]) size++;
    *run = (Run){i, k, size}, source->position = k + size;
    return size > 0;
}

INLINE void sort_columns(Block block, int source_count, int size) {
    for (int end = 1; end < source_count; end++)
        for (int source = end; source > 0; source--)
#pragma omp simd
            for (int i = 0; i < size; i++) {
                float first = block[source - 1][i], second = block[source][i];
                block[source - 1][i] = select_min(first, second), block[source][i] = select_max(first, second);
            }
}

