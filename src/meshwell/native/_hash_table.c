/* A hash table and a Bloom filter over the caller's arrays. Keys are uniform 64-bit integers. */
#include "native.h"

enum { FLAG_MASK = 0xff, LINE_WORDS = 8, CHECKSUM_INDEX = 7, BLOCK_LINES = 15, BLOCK_WORDS = 128 };

INLINE Py_ssize_t scale_key(uint64_t key, Py_ssize_t count) { return (key >> 32) * count >> 32; }

static PyObject *merge_entries(PyObject *self, PyObject *args) {
    BUFFER(table_keys); BUFFER(table_values); BUFFER(ids); BUFFER(stored_values); BUFFER(flags);
    unsigned long long multiplier;
    unsigned int expiry, min_value;
    if (!PyArg_ParseTuple(args, "w*w*y*Ky*w*II", &table_keys, &table_values, &ids, &multiplier,
                          &stored_values, &flags, &expiry, &min_value))
        return NULL;
    Py_ssize_t size = COUNT(table_keys, uint64_t), count = COUNT(ids, uint64_t), added_count = 0;
    REQUIRE(size > 0 && size <= UINT32_MAX && COUNT(table_values, uint32_t) == size);
    REQUIRE(COUNT(stored_values, uint32_t) == count && flags.len == count);
    uint64_t *slot_keys = table_keys.buf, *id = ids.buf;
    uint32_t *slot_values = table_values.buf, *stored = stored_values.buf;
    uint8_t *flag = flags.buf;
    for (Py_ssize_t i = 0; i < count; i++) {
        __builtin_prefetch(slot_keys + scale_key(id[i] * multiplier, size));
        __builtin_prefetch(slot_values + scale_key(id[i] * multiplier, size));
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        uint64_t key = id[i] * multiplier;
        uint32_t previous = 0;
        if (key) {
            Py_ssize_t first_slot = scale_key(key, size), slot = first_slot;
            while (slot_keys[slot] && slot_keys[slot] != key) {
                slot = slot + 1 < size ? slot + 1 : 0;
                REQUIRE(slot != first_slot);
            }
            added_count += !slot_keys[slot];
            previous = Py_MAX(stored[i], slot_values[slot]);
            if (previous < min_value) previous = 0;
            slot_keys[slot] = key;
            slot_values[slot] = Py_MAX(previous, expiry) | (previous & FLAG_MASK) | flag[i];
        }
        flag[i] = previous & FLAG_MASK;
    }
    return PyLong_FromSsize_t(added_count);
}

/* A key has one bit in each word of one cache line, except in the last, which is a checksum. */
INLINE uint64_t get_filter_bit(uint64_t key, int word) {
    return 1ull << ((key ^ key >> 29) * 0xbf58476d1ce4e5b9 >> (16 + 6 * word) & 63);
}

INLINE Py_ssize_t get_line_offset(uint64_t key, Py_ssize_t block_count) {
    Py_ssize_t line = scale_key(key, BLOCK_LINES * block_count);
    return line / BLOCK_LINES * BLOCK_WORDS + line % BLOCK_LINES * LINE_WORDS;
}

INLINE uint64_t compute_checksum(const uint64_t *line) {
    uint64_t checksum = 1;
    for (int word = 0; word < CHECKSUM_INDEX; word++) checksum = 31 * checksum + line[word];
    return checksum;
}

static PyObject *add_to_filter(PyObject *self, PyObject *args) {
    BUFFER(blocks); BUFFER(keys);
    Py_ssize_t first_block, block_count;
    if (!PyArg_ParseTuple(args, "w*nny*", &blocks, &first_block, &block_count, &keys)) return NULL;
    for (Py_ssize_t i = 0; i < COUNT(keys, uint64_t); i++) {
        uint64_t key = ((uint64_t *)keys.buf)[i];
        Py_ssize_t offset = get_line_offset(key, block_count) - BLOCK_WORDS * first_block;
        REQUIRE(offset >= 0 && offset + LINE_WORDS <= COUNT(blocks, uint64_t));
        uint64_t *line = (uint64_t *)blocks.buf + offset;
        for (int word = 0; word < CHECKSUM_INDEX; word++) line[word] |= get_filter_bit(key, word);
        line[CHECKSUM_INDEX] = compute_checksum(line);
    }
    Py_RETURN_NONE;
}

static PyObject *find_filter_matches(PyObject *self, PyObject *args) {
    BUFFER(blocks); BUFFER(ids);
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "y*y*K", &blocks, &ids, &multiplier)) return NULL;
    Py_ssize_t count = COUNT(ids, uint64_t), block_count = COUNT(blocks, uint64_t) / BLOCK_WORDS;
    REQUIRE(block_count > 0);
    const uint64_t *id = ids.buf, *words = blocks.buf;
    PyObject *result = PyBytes_FromStringAndSize(NULL, count);
    if (!result) return NULL;
    char *is_match = PyBytes_AS_STRING(result);
    Py_BEGIN_ALLOW_THREADS /* A page of a mapped file may have to be read. */
    for (Py_ssize_t i = 0; i < count; i++)
        __builtin_prefetch(words + get_line_offset(id[i] * multiplier, block_count));
    for (Py_ssize_t i = 0; i < count; i++) {
        const uint64_t key = id[i] * multiplier, *line = words + get_line_offset(key, block_count);
        int word = 0;
        while (word < CHECKSUM_INDEX && line[word] & get_filter_bit(key, word)) word++;
        is_match[i] = word == CHECKSUM_INDEX || line[CHECKSUM_INDEX] != compute_checksum(line);
    }
    Py_END_ALLOW_THREADS
    return result;
}

DEFINE_MODULE(_hash_table, METHOD(merge_entries), METHOD(add_to_filter), METHOD(find_filter_matches))
