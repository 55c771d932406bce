/* Stores a batch's indexes in as few bits as each field's range within the batch needs.
 *
 * Per field: its smallest index (2 bytes), a bit width (1 byte), then each row's difference from
 * the smallest index, least significant bit first, padded to a whole byte. */
#include "native.h"

enum { HEADER_BYTES = 3, MAX_WIDTH = 16 };
enum { GROUP_SIZE = 8 }; /* this many indexes fill whole bytes at any width */
_Static_assert(PY_LITTLE_ENDIAN, "pack_field stores words least significant byte first");

static Py_ssize_t count_field_bytes(Py_ssize_t row_count, int width) {
    return HEADER_BYTES + (row_count * width + 7) / 8;
}

/* Joins the low `width` bits of each of the word's four indexes. */
INLINE uint64_t pack_word(uint64_t word, int width) {
    uint64_t pairs = (word & 0x0000ffff0000ffff) | (word >> 16 & 0x0000ffff0000ffff) << width;
    return (uint32_t)pairs | pairs >> 32 << 2 * width;
}

/* `column` has room for `row_count` indexes and a further group. Writes up to 16 bytes too many. */
VECTORIZED static uint8_t *pack_field(uint8_t *output, uint16_t *restrict column, const uint16_t *indexes,
                                      Py_ssize_t row_count, Py_ssize_t field_count) {
    uint16_t smallest = UINT16_MAX, largest = 0;
#pragma GCC unroll 8
    for (Py_ssize_t row = 0; row < row_count; row++) column[row] = indexes[row * field_count];
    for (Py_ssize_t row = 0; row < row_count; row++) {
        smallest = Py_MIN(smallest, column[row]);
        largest = Py_MAX(largest, column[row]);
    }
    for (Py_ssize_t row = 0; row < row_count; row++) column[row] -= smallest;
    memset(column + row_count, 0, GROUP_SIZE * sizeof *column);
    int width = 0;
    while ((largest - smallest) >> width) width++;
    output[0] = smallest, output[1] = smallest >> 8, output[2] = width;
    uint8_t *group = output + HEADER_BYTES;
    for (Py_ssize_t row = 0; row < row_count; row += GROUP_SIZE, group += width) {
        uint64_t halves[2];
        memcpy(halves, column + row, sizeof halves);
        unsigned __int128 bits = (unsigned __int128)pack_word(halves[1], width) << 4 * width;
        bits |= pack_word(halves[0], width);
        memcpy(group, &bits, sizeof bits);
    }
    return output + count_field_bytes(row_count, width);
}

static PyObject *pack_indexes(PyObject *self, PyObject *args) {
    BUFFER(indexes);
    Py_ssize_t row_count;
    if (!PyArg_ParseTuple(args, "y*n", &indexes, &row_count)) return NULL;
    Py_ssize_t field_count = row_count > 0 ? COUNT(indexes, uint16_t) / row_count : 0;
    REQUIRE(indexes.len == row_count * field_count * (Py_ssize_t)sizeof(uint16_t));
    Py_ssize_t column_size = (field_count ? row_count : 0) + GROUP_SIZE;
    uint16_t *column = PyMem_Malloc(column_size * sizeof *column +
                                    field_count * count_field_bytes(row_count, MAX_WIDTH) + 16);
    if (!column) return PyErr_NoMemory();
    uint8_t *start = (uint8_t *)(column + column_size), *end = start;
    for (Py_ssize_t field = 0; field < field_count; field++)
        end = pack_field(end, column, (uint16_t *)indexes.buf + field, row_count, field_count);
    PyObject *result = PyBytes_FromStringAndSize((char *)start, end - start);
    PyMem_Free(column);
    return result;
}

static PyObject *unpack_indexes(PyObject *self, PyObject *args) {
    BUFFER(indexes); BUFFER(packed);
    Py_ssize_t row_count;
    if (!PyArg_ParseTuple(args, "w*y*n", &indexes, &packed, &row_count)) return NULL;
    Py_ssize_t field_count = row_count > 0 ? COUNT(indexes, uint16_t) / row_count : 0;
    const uint8_t *input = packed.buf, *end = input + packed.len;
    for (Py_ssize_t field = 0; field < field_count; field++) {
        REQUIRE(end - input >= HEADER_BYTES);
        int smallest = input[0] | input[1] << 8, width = input[2], bit_count = 0;
        REQUIRE(width <= MAX_WIDTH && end - input >= count_field_bytes(row_count, width));
        input += HEADER_BYTES;
        uint32_t bits = 0;
        for (Py_ssize_t row = 0; row < row_count; row++, bits >>= width, bit_count -= width) {
            for (; bit_count < width; bit_count += 8) bits |= *input++ << bit_count;
            ((uint16_t *)indexes.buf)[row * field_count + field] = smallest + (bits & ((1 << width) - 1));
        }
    }
    REQUIRE(input == end);
    Py_RETURN_NONE;
}

DEFINE_MODULE(_packing, METHOD(pack_indexes), METHOD(unpack_indexes))
