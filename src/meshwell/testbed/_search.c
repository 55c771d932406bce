/* Substring search for the canary check, which reads every received frame once per pattern. */
#include "native.h"

#define PREFIX_BYTES 3

VECTORIZED static int contains_prefix(const char *data, Py_ssize_t length, const char *pattern) {
    char is_found = 0;
    for (Py_ssize_t i = 0; i <= length - PREFIX_BYTES; i++)
        is_found |= (data[i] == pattern[0]) & (data[i + 1] == pattern[1]) &
                    (data[i + 2] == pattern[2]);
    return is_found;
}

static PyObject *contains_any(PyObject *self, PyObject *args) {
    BUFFER(data);
    PyObject *patterns;
    if (!PyArg_ParseTuple(args, "y*O!", &data, &PyTuple_Type, &patterns)) return NULL;
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(patterns); index++) {
        char *pattern;
        Py_ssize_t length;
        if (PyBytes_AsStringAndSize(PyTuple_GET_ITEM(patterns, index), &pattern, &length))
            return NULL;
        REQUIRE(length >= PREFIX_BYTES);
        if (contains_prefix(data.buf, data.len, pattern) &&
            memmem(data.buf, data.len, pattern, length))
            Py_RETURN_TRUE;
    }
    Py_RETURN_FALSE;
}

DEFINE_MODULE(_search, METHOD(contains_any))
