/* Lossless bit packing of tables, and the sectors of the batch log. See _storage.pyi. */
#include "native.h"

enum { SECTOR_BYTES = 512, STAMP_BYTES = 8, SECTOR_DATA_BYTES = SECTOR_BYTES - STAMP_BYTES };
enum { TABLE_HEADER_BYTES = 6, MIN_UNLOCKED_BYTES = 1 << 18 };
enum { UNMIXED = 16, MILLISECONDS = 32, SIZE_MASK = 15 }; /* added to a column's size of 8 */
#define MAX_CODE_DISTANCE (1ULL << 40)

INLINE uint64_t load_value(const uint8_t *source, int size) {
    uint64_t value = 0;
    memcpy(&value, source, size);
    return value;
}

/* May write 8 bytes past the end that it returns. */
INLINE uint8_t *pack_column(uint8_t *output, const uint8_t *cell, size_t row_count, size_t stride,
                            int size) {
    uint64_t smallest = UINT64_MAX, largest = 0, word = 0;
    for (size_t i = 0; i < row_count; i++) {
        uint64_t value = load_value(cell + i * stride, size);
        smallest = value < smallest ? value : smallest;
        largest = value > largest ? value : largest;
    }
    int width = 64 - __builtin_clzll((largest - smallest) | 1), used = 0;
    *output++ = width;
    memcpy(output, &smallest, size);
    output += size;
    for (size_t i = 0; i < row_count; i++) {
        uint64_t difference = load_value(cell + i * stride, size) - smallest;
        word |= difference << used;
        if ((used += width) >= 64) {
            memcpy(output, &word, 8);
            output += 8, used -= 64;
            word = used ? difference >> (width - used) : 0;
        }
    }
    memcpy(output, &word, 8);
    return output + (used + 7) / 8;
}

/* The inverse of `mix_bits`. */
INLINE uint64_t unmix_bits(uint64_t x) {
    x = (x ^ x >> 31 ^ x >> 62) * 0x319642B2D24D8EC3ULL;
    x = (x ^ x >> 27 ^ x >> 54) * 0x96DE1B173F119089ULL;
    return x ^ x >> 30 ^ x >> 60;
}

INLINE uint64_t decode_value(uint64_t code, int encoding) {
    double time = (int64_t)code / 1000.0;
    return encoding == UNMIXED ? mix_bits(code) : load_value((uint8_t *)&time, 8);
}

/* Fill `codes`, and return whether they are near each other and decode to the column's values. */
INLINE int encode_column(uint64_t *codes, const uint8_t *cell, size_t row_count, size_t stride, int encoding) {
    for (size_t i = 0; i < row_count; i++) {
        uint64_t value = load_value(cell + i * stride, 8);
        double time;
        memcpy(&time, &value, 8);
        if (encoding == MILLISECONDS && !(1e6 < time && time < 1e12)) return 0;
        codes[i] = encoding == UNMIXED ? unmix_bits(value) : (uint64_t)(int64_t)(time * 1000 + 0.5);
        if ((codes[i] - codes[0] + MAX_CODE_DISTANCE) / 2 >= MAX_CODE_DISTANCE) return 0;
        if (encoding == MILLISECONDS && decode_value(codes[i], encoding) != value) return 0;
    }
    return codes[0] != codes[row_count - 1];
}

/* Return the bytes of a row, or 0 if a size is invalid. */
static size_t sum_sizes(const uint8_t *sizes, size_t column_count, int is_packed) {
    size_t stride = 0;
    for (size_t i = 0; i < column_count; stride += sizes[i++] & SIZE_MASK)
        if (!memchr((uint8_t[]){1, 2, 4, 8, 8 + UNMIXED, 8 + MILLISECONDS}, sizes[i], is_packed ? 6 : 4)) return 0;
    return stride;
}

static PyObject *pack_table(PyObject *self, PyObject *args) {
    BUFFER(table); BUFFER(column_sizes);
    if (!PyArg_ParseTuple(args, "y*y*", &table, &column_sizes)) return NULL;
    const uint8_t *sizes = column_sizes.buf, *cell = table.buf;
    size_t column_count = column_sizes.len, stride = sum_sizes(sizes, column_count, 0);
    REQUIRE(stride && table.len % stride == 0);
    size_t row_count = table.len / stride;
    REQUIRE(row_count <= UINT32_MAX && column_count <= UINT16_MAX);
    if (!row_count) return PyBytes_FromStringAndSize(NULL, 0);
    uint64_t *codes = PyMem_Malloc(8 * row_count + TABLE_HEADER_BYTES + 2 * column_count + stride + table.len + 8);
    if (!codes) return PyErr_NoMemory();
    uint8_t *start = (uint8_t *)(codes + row_count);
    memcpy(start, &row_count, 4), memcpy(start + 4, &column_count, 2);
    memcpy(start + TABLE_HEADER_BYTES, sizes, column_count);
    uint8_t *output = start + TABLE_HEADER_BYTES + column_count;
    PyThreadState *thread = table.len >= MIN_UNLOCKED_BYTES ? PyEval_SaveThread() : NULL;
    for (size_t i = 0; i < column_count; cell += sizes[i++]) {
        int encoding = sizes[i] != 8                                                ? 0
                       : encode_column(codes, cell, row_count, stride, UNMIXED)      ? UNMIXED
                       : encode_column(codes, cell, row_count, stride, MILLISECONDS) ? MILLISECONDS : 0;
        start[TABLE_HEADER_BYTES + i] += encoding;
        output = sizes[i] == 1   ? pack_column(output, cell, row_count, stride, 1)
                 : sizes[i] == 2 ? pack_column(output, cell, row_count, stride, 2)
                 : sizes[i] == 4 ? pack_column(output, cell, row_count, stride, 4)
                                 : pack_column(output, encoding ? (uint8_t *)codes : cell, row_count, encoding ? 8 : stride, 8);
    }
    if (thread) PyEval_RestoreThread(thread);
    PyObject *result = PyBytes_FromStringAndSize((char *)start, output - start);
    PyMem_Free(codes);
    return result;
}

/* Return the end of the column, or NULL if it is invalid. */
INLINE const uint8_t *unpack_column(const uint8_t *input, const uint8_t *end, uint8_t *cell,
                                    size_t row_count, size_t stride, int size) {
    if (end - input <= size) return NULL;
    int width = *input, available = 0;
    uint64_t smallest = load_value(input + 1, size), word = 0;
    input += 1 + size;
    size_t byte_count = (row_count * width + 7) / 8;
    if (width < 1 || width > 8 * size || byte_count > (size_t)(end - input)) return NULL;
    end = input + byte_count;
    for (size_t i = 0; i < row_count; i++) {
        uint64_t value = word;
        int shift = width;
        if (available < width) {
            word = end - input >= 8 ? load_value(input, 8) : load_value(input, end - input);
            input += end - input >= 8 ? 8 : end - input;
            value |= word << available;
            shift -= available, available += 64;
        }
        word = shift < 64 ? word >> shift : 0, available -= width;
        value = smallest + (value & UINT64_MAX >> (64 - width));
        memcpy(cell + i * stride, &value, size);
    }
    return end;
}

static PyObject *unpack_table(PyObject *self, PyObject *args) {
    BUFFER(packed);
    if (!PyArg_ParseTuple(args, "y*", &packed)) return NULL;
    if (!packed.len) return PyBytes_FromStringAndSize(NULL, 0);
    REQUIRE(packed.len >= TABLE_HEADER_BYTES);
    const uint8_t *input = packed.buf, *end = input + packed.len, *sizes = input + TABLE_HEADER_BYTES;
    size_t row_count = load_value(input, 4), column_count = load_value(input + 4, 2);
    REQUIRE(column_count * (8 + row_count) / 8 <= (size_t)(end - sizes));
    size_t stride = sum_sizes(sizes, column_count, 1);
    REQUIRE(stride);
    PyObject *result = PyBytes_FromStringAndSize(NULL, row_count * stride);
    if (!result) return NULL;
    uint8_t *cell = (uint8_t *)PyBytes_AS_STRING(result);
    input = sizes + column_count;
    for (size_t i = 0; input && i < column_count; cell += sizes[i++] & SIZE_MASK) {
        input = sizes[i] == 1   ? unpack_column(input, end, cell, row_count, stride, 1)
                : sizes[i] == 2 ? unpack_column(input, end, cell, row_count, stride, 2)
                : sizes[i] == 4 ? unpack_column(input, end, cell, row_count, stride, 4)
                                : unpack_column(input, end, cell, row_count, stride, 8);
        for (size_t row = 0; input && sizes[i] > 8 && row < row_count; row++) {
            uint64_t value = decode_value(load_value(cell + row * stride, 8), sizes[i] - 8);
            memcpy(cell + row * stride, &value, 8);
        }
    }
    if (input) return result;
    Py_DECREF(result);
    return PyErr_Format(PyExc_ValueError, "a column of a packed table is truncated or invalid");
}

static PyObject *stamp_sectors(PyObject *self, PyObject *args) {
    BUFFER(data); BUFFER(stamp);
    if (!PyArg_ParseTuple(args, "y*y*", &data, &stamp)) return NULL;
    REQUIRE(data.len % SECTOR_DATA_BYTES == 0 && stamp.len == STAMP_BYTES);
    Py_ssize_t sector_count = data.len / SECTOR_DATA_BYTES;
    PyObject *result = PyBytes_FromStringAndSize(NULL, sector_count * SECTOR_BYTES);
    for (Py_ssize_t i = 0; result && i < sector_count; i++) {
        char *sector = PyBytes_AS_STRING(result) + i * SECTOR_BYTES;
        memcpy(sector, (char *)data.buf + i * SECTOR_DATA_BYTES, SECTOR_DATA_BYTES);
        memcpy(sector + SECTOR_DATA_BYTES, stamp.buf, STAMP_BYTES);
    }
    return result;
}

DEFINE_MODULE(_storage, METHOD(pack_table), METHOD(unpack_table), METHOD(stamp_sectors))
