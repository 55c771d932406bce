/* The buckets of a `CardIndex`. _card_index.pyi describes each function. */
#include "native.h"

enum { CARD_SHIFT = 24, BUCKET_SHIFT = 48 }; /* as in rows.py and card_index.py */

typedef struct __attribute__((packed)) { /* HISTORY_DTYPE */
    uint64_t key;
    double time_s;
    char values[8];
} Row;

/* Rounds `size` up to its three leading bits. Free blocks of many sizes would make `malloc` slow. */
static Py_ssize_t round_capacity(Py_ssize_t size) {
    return size ? size | (((Py_ssize_t)1 << (63 - __builtin_clzll(size))) - 1) >> 2 : 0;
}

/* Returns the first of `row_count` new rows, or NULL after an exception. A small shrink keeps the capacity. */
static Row *extend_bytearray(PyObject *array, Py_ssize_t row_count) {
    Py_ssize_t size = PyByteArray_Size(array), new_size = size + row_count * sizeof(Row);
    if (new_size > round_capacity(size) && PyByteArray_Resize(array, round_capacity(new_size)) < 0) return NULL;
    return PyByteArray_Resize(array, new_size) < 0 ? NULL : (Row *)(PyByteArray_AsString(array) + size);
}

/* Returns the bytearray that `cache` has for `bucket`, or NULL. */
static PyObject *get_cached_bucket(PyObject *cache, Py_ssize_t bucket) {
    PyObject *array = bucket < PyList_GET_SIZE(cache) ? PyList_GET_ITEM(cache, bucket) : Py_None;
    return PyByteArray_Check(array) ? array : NULL;
}

static PyObject *append_rows(PyObject *self, PyObject *args) {
    BUFFER(history);
    PyObject *buckets, *cache, *array;
    double start_s;
    Py_ssize_t bucket_limit, interval_bytes, row_count = 0;
    if (!PyArg_ParseTuple(args, "O!O!y*dnn", &PyDict_Type, &buckets, &PyList_Type, &cache, &history, &start_s, &bucket_limit, &interval_bytes))
        return NULL;
    REQUIRE(interval_bytes > 0);
    OWNED(grown_buckets) = PySet_New(NULL);
    if (!grown_buckets) return NULL;
    const Row *rows = history.buf, *end = rows + COUNT(history, Row);
    for (const Row *row = rows; row < end; row++) /* The cache misses of this short loop overlap. */
        if ((array = get_cached_bucket(cache, row->key >> BUCKET_SHIFT)))
            __builtin_prefetch(PyByteArray_AS_STRING(array) + PyByteArray_GET_SIZE(array));
    for (const Row *row = rows, *next; row < end; row = next) {
        Py_ssize_t bucket = row->key >> BUCKET_SHIFT;
        next = row + 1;
        if (bucket >= bucket_limit || !(row->time_s >= start_s)) continue;
        while (next < end && next->key >> BUCKET_SHIFT == (uint64_t)bucket && next->time_s >= start_s) next++;
        OWNED(key) = PyLong_FromSsize_t(bucket);
        if (!key) return NULL;
        if (!(array = get_cached_bucket(cache, bucket))) {
            OWNED(empty) = PyByteArray_FromStringAndSize(NULL, 0);
            if (!empty || !(array = PyDict_SetDefault(buckets, key, empty))) return NULL;
            REQUIRE(PyByteArray_Check(array));
            if (bucket < PyList_GET_SIZE(cache)) PyList_SetItem(cache, bucket, Py_NewRef(array));
        }
        Py_ssize_t interval_count = PyByteArray_Size(array) / interval_bytes;
        Row *copies = extend_bytearray(array, next - row);
        if (!copies) return NULL;
        memcpy(copies, row, (next - row) * sizeof(Row));
        if (PyByteArray_Size(array) / interval_bytes > interval_count && PySet_Add(grown_buckets, key) < 0) return NULL;
        row_count += next - row;
    }
    return Py_BuildValue("nO", row_count, grown_buckets);
}

static PyObject *copy_card_rows(PyObject *self, PyObject *args) {
    BUFFER(cards);
    PyObject *buckets, *result;
    if (!PyArg_ParseTuple(args, "O!y*O!", &PyDict_Type, &buckets, &cards, &PyByteArray_Type, &result)) return NULL;
    for (const uint64_t *card = cards.buf, *last = card + COUNT(cards, uint64_t) - 1; card <= last; card++) {
        if (card < last && card[0] == card[1]) continue;
        OWNED(key) = PyLong_FromSsize_t(*card >> (BUCKET_SHIFT - CARD_SHIFT));
        PyObject *array = key ? PyDict_GetItemWithError(buckets, key) : NULL;
        if (!array && PyErr_Occurred()) return NULL;
        if (!array) continue;
        REQUIRE(PyByteArray_Check(array) && array != result);
        const Row *rows = (const Row *)PyByteArray_AsString(array), *end = rows + PyByteArray_Size(array) / sizeof(Row);
        Py_ssize_t row_count = 0;
        for (const Row *row = rows; row < end; row++) row_count += row->key >> CARD_SHIFT == *card;
        Row *copies = extend_bytearray(result, row_count);
        if (!copies) return NULL;
        for (Py_ssize_t i = 0; i < row_count; rows++) copies[i] = *rows, i += rows->key >> CARD_SHIFT == *card;
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_card_index, METHOD(append_rows), METHOD(copy_card_rows))
