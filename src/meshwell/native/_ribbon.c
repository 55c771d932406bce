/* See _ribbon.pyi. Each group of 64 slots is stored as one word per column. */
#include "native.h"

enum { SLOT_COUNT = 32768, GROUP_COUNT = SLOT_COUNT / 64, MAX_COLUMN_COUNT = 16 };
enum { PREFETCH_DISTANCE = 16 };

/* Bit i of `mask` selects the slot `first_slot + i`. */
typedef struct { uint64_t first_slot, mask; } Equation;

INLINE Equation get_equation(uint64_t key) {
    uint64_t hash = mix_bits(key);
    return (Equation){(hash >> 32) * (SLOT_COUNT - 64) >> 32, mix_bits(hash) | 1};
}

VECTORIZED static void solve_equations(uint64_t *words, int column_count, const uint64_t *keys,
                                       Py_ssize_t count, uint64_t *masks) {
    /* Gaussian elimination: `masks[slot]` is the one equation that begins at `slot`, or 0. */
    for (Py_ssize_t i = 0; i < count; i++) {
        Equation equation = get_equation(keys[i]);
        uint64_t slot = equation.first_slot, mask = equation.mask;
        while (masks[slot] && (mask ^= masks[slot])) {
            slot += __builtin_ctzll(mask);
            mask >>= __builtin_ctzll(mask);
        }
        masks[slot] |= mask;
    }
    /* Back substitution. A slot without an equation gets random bits. */
    uint64_t bits[MAX_COLUMN_COUNT] = {0};
    for (int slot = SLOT_COUNT - 1; slot >= 0; slot--) {
        uint64_t free_bits = masks[slot] ? 0 : mix_bits(GOLDEN_RATIO * (slot + 1));
        for (int column = 0; column < column_count; column++) {
            bits[column] <<= 1;
            bits[column] |= __builtin_parityll(bits[column] & masks[slot]) | (free_bits >> column & 1);
        }
        if (slot % 64 == 0) memcpy(words + slot / 64 * column_count, bits, 8 * column_count);
    }
}

static PyObject *build_ribbon_shard(PyObject *self, PyObject *args) {
    BUFFER(shard); BUFFER(keys);
    int column_count;
    if (!PyArg_ParseTuple(args, "w*iy*", &shard, &column_count, &keys)) return NULL;
    REQUIRE(column_count > 0 && column_count <= MAX_COLUMN_COUNT);
    REQUIRE(COUNT(shard, uint64_t) == GROUP_COUNT * column_count);
    uint64_t *masks = PyMem_Calloc(SLOT_COUNT, sizeof(uint64_t));
    if (!masks) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    solve_equations(shard.buf, column_count, keys.buf, COUNT(keys, uint64_t), masks);
    Py_END_ALLOW_THREADS
    PyMem_Free(masks);
    Py_RETURN_NONE;
}

INLINE Py_ssize_t find_group(uint64_t key, Py_ssize_t shard_count) {
    return ((key >> 32) * shard_count >> 32) * GROUP_COUNT + get_equation(key).first_slot / 64;
}

VECTORIZED static int is_match(const uint64_t *words, int column_count, uint64_t key) {
    Equation equation = get_equation(key);
    int offset = equation.first_slot % 64, parities = 0;
    uint64_t low_mask = equation.mask << offset, high_mask = equation.mask >> 1 >> (63 - offset);
    for (int column = 0; column < column_count && !(parities && column % 4 == 0); column++)
        parities |= __builtin_parityll((words[column] & low_mask) ^ (words[column_count + column] & high_mask));
    return !parities;
}

static PyObject *find_ribbon_matches(PyObject *self, PyObject *args) {
    BUFFER(filter); BUFFER(ids);
    int column_count;
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "y*iy*K", &filter, &column_count, &ids, &multiplier)) return NULL;
    REQUIRE(column_count > 0 && column_count <= MAX_COLUMN_COUNT);
    Py_ssize_t shard_count = COUNT(filter, uint64_t[GROUP_COUNT]) / column_count, count = COUNT(ids, uint64_t);
    REQUIRE(shard_count > 0);
    const uint64_t *words = filter.buf, *id = ids.buf;
    PyObject *result = PyList_New(0);
    for (Py_ssize_t i = -PREFETCH_DISTANCE; result && i < count; i++) {
        if (i + PREFETCH_DISTANCE < count) {
            const uint64_t *next = words + column_count * find_group(id[i + PREFETCH_DISTANCE] * multiplier, shard_count);
            for (int line = 0; line < 3; line++) __builtin_prefetch(next + 8 * line);
        }
        if (i < 0) continue;
        uint64_t key = id[i] * multiplier;
        if (!is_match(words + column_count * find_group(key, shard_count), column_count, key)) continue;
        PyObject *index = PyLong_FromSsize_t(i);
        if (!index || PyList_Append(result, index)) Py_CLEAR(result);
        Py_XDECREF(index);
    }
    return result;
}

DEFINE_MODULE(_ribbon, METHOD(build_ribbon_shard), METHOD(find_ribbon_matches))
