/* JSON arrays of numbers, for the load generator. See _json_arrays.pyi. */
#include "native.h"

enum { MAX_ITEM_BYTES = 21 }; /* a sign, 19 digits and a comma */
/* A decimal of at most 15 digits is the shortest one that rounds to its double. */
#define MAX_THOUSANDTHS 1e15

static uint32_t group_texts[10000]; /* four digits each */

/* Write the last `count` of four digits, and up to three more bytes. */
INLINE char *write_group(char *output, uint32_t value, int count) {
    uint32_t text = group_texts[value] >> 8 * (4 - count);
    memcpy(output, &text, 4);
    return output + count;
}

/* A loop over single digits would mispredict its end for most values. */
INLINE char *write_digits(char *output, uint64_t value) {
    uint32_t groups[4], count = 0;
    for (; value >= 10000; value /= 10000) groups[count++] = value % 10000;
    output = write_group(output, value, 1 + (value >= 10) + (value >= 100) + (value >= 1000));
    while (count) output = write_group(output, groups[--count], 4);
    return output;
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

/* Write each value and a comma. Return NULL if a value is unsupported. */
INLINE char *write_values(char *output, const char *item, Py_ssize_t count, Py_ssize_t stride, char format) {
    for (Py_ssize_t i = 0; i < count; i++, item += stride) {
        output = format == 'd' ? write_decimal(output, *(double *)item)
                               : write_integer(output, format == 'b' ? *(int8_t *)item : *(int64_t *)item);
        if (!output) return NULL;
        *output++ = ',';
    }
    return output;
}

static PyObject *encode_array(PyObject *self, PyObject *args) {
    BUFFER(array);
    PyObject *source;
    if (!PyArg_ParseTuple(args, "O", &source) || PyObject_GetBuffer(source, &array, PyBUF_RECORDS_RO)) return NULL;
    int is_float = !strcmp(array.format, "d"), is_byte = !strcmp(array.format, "b");
    int is_int64 = !strcmp(array.format, "l") && array.itemsize == 8;
    if (array.ndim != 1 || !(is_float || is_byte || is_int64)) Py_RETURN_NONE;
    for (uint32_t i = 0; !group_texts[9999]; i++)
        group_texts[i] = 0x30303030 | i / 1000 | i / 100 % 10 << 8 | i / 10 % 10 << 16 | i % 10 << 24;
    Py_ssize_t count = array.shape[0], stride = array.strides[0];
    char *start = PyMem_Malloc(MAX_ITEM_BYTES * (1 + count));
    if (!start) return PyErr_NoMemory();
    *start = '[';
    char *end = is_float  ? write_values(start + 1, array.buf, count, stride, 'd')
                : is_byte ? write_values(start + 1, array.buf, count, stride, 'b')
                          : write_values(start + 1, array.buf, count, stride, 'l');
    if (end) end += !count, end[-1] = ']';
    PyObject *result = end ? PyBytes_FromStringAndSize(start, end - start) : Py_NewRef(Py_None);
    PyMem_Free(start);
    return result;
}

DEFINE_MODULE(_json_arrays, METHOD(encode_array))
