/* A neighbor's lists of parameters, for learning.payload. */
#include "native.h"

static PyObject *decode_columns(PyObject *self, PyObject *args) {
    BUFFER(data);
    Py_ssize_t parameter_count, leading_count, trailing_count;
    if (!PyArg_ParseTuple(args, "y*nnn", &data, &parameter_count, &leading_count, &trailing_count)) return NULL;
    REQUIRE(data.len % 2 == 0);
    REQUIRE(0 <= leading_count && leading_count <= UINT16_MAX && 0 <= trailing_count && trailing_count <= UINT16_MAX);
    PyObject *result = PyBytes_FromStringAndSize(NULL, sizeof(int64_t) * (leading_count + data.len / 2 + trailing_count));
    if (!result) return NULL;
    int64_t *column = (int64_t *)PyBytes_AsString(result), previous = -1;
    const uint8_t *bytes = data.buf;
    int is_increasing = 1;
    for (Py_ssize_t i = -leading_count; i < 0; i++) *column++ = i;
    for (Py_ssize_t i = 0; i < data.len; i += 2) {
        *column = bytes[i] | bytes[i + 1] << 8;
        is_increasing &= previous < *column;
        previous = *column++;
    }
    for (Py_ssize_t i = 0; i < trailing_count; i++) *column++ = parameter_count + i;
    if (is_increasing && previous < parameter_count) return result;
    Py_DECREF(result);
    return PyErr_Format(PyExc_ValueError, "parameter indexes must increase and be below %zd", parameter_count);
}

DEFINE_MODULE(_indexes, METHOD(decode_columns))
