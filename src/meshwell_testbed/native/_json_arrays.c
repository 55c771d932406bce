/* JSON arrays of numbers, for the load generator. See _json_arrays.pyi. */
#include "native.h"

enum { MAX_ITEM_BYTES = 21 }; /* a sign, 19 digits and a comma */
/* A decimal of at most 15 digits is the shortest one that rounds to its double. */
#define MAX_THOUSANDTHS 1e15

/* Write the last `count` of four digits, and up to three more bytes. */
INLINE char *write_group(char *output, uint32_t value, int count) {
    uint32_t text = 0x30303030 | value / 1000 | value / 100 % 10 << 8 | value / 10 % 10 << 16 | value % 10 << 24;
    text >>= 8 * (4 - count);
    memcpy(output, &text, 4);
    return output + count;
}

/* A loop over single digits would mispredict its end for most values. */
static char *write_digits(char *output, uint64_t value) {
    if (value >= 10000) return write_group(write_digits(output, value / 10000), value % 10000, 4);
    return write_group(output, value, 1 + (value >= 10) + (value >= 100) + (value >= 1000));
}

INLINE char *write_integer(char *output, int64_t value) {
    if (value < 0) *output++ = '-';
    return write_digits(output, value < 0 ? -(uint64_t)value : (uint64_t)value);
}

/* Return NULL unless `value` is a whole number of thousandths. */
INLINE char *write_decimal(char *output, double value) {
    double scaled = fabs(value) * 1000;
    if (!(scaled < MAX_THOUSANDTHS)) return NULL;
    int64_t thousandths = scaled + 0.5;
    if (thousandths / 1000.0 != fabs(value)) return NULL;
    if (signbit(value)) *output++ = '-';
    output = write_digits(output, thousandths / 1000);
    int fraction = thousandths % 1000;
    *output++ = '.';
    return write_group(output, fraction, 3) - (fraction % 100 == 0) - (fraction % 10 == 0);
}

static PyObject *encode_array(PyObject *self, PyObject *args) {
    BUFFER(array);
    PyObject *source;
    if (!PyArg_ParseTuple(args, "O", &source) || PyObject_GetBuffer(source, &array, PyBUF_RECORDS_RO)) return NULL;
    int is_float = !strcmp(array.format, "d"), is_byte = !strcmp(array.format, "b");
    int is_int64 = !strcmp(array.format, "l") && array.itemsize == 8;
    if (array.ndim != 1 || !(is_float || is_byte || is_int64)) Py_RETURN_NONE;
    char *start = PyMem_Malloc(MAX_ITEM_BYTES * (1 + array.shape[0])), *output = start;
    if (!start) return PyErr_NoMemory();
    *output++ = '[';
    for (Py_ssize_t i = 0; output && i < array.shape[0]; i++) {
        const void *item = (char *)array.buf + i * array.strides[0];
        if (i) *output++ = ',';
        output = is_float ? write_decimal(output, *(double *)item)
                          : write_integer(output, is_byte ? *(int8_t *)item : *(int64_t *)item);
    }
    if (output) *output++ = ']';
    PyObject *result = output ? PyBytes_FromStringAndSize(start, output - start) : Py_NewRef(Py_None);
    PyMem_Free(start);
    return result;
}

DEFINE_MODULE(_json_arrays, METHOD(encode_array))
