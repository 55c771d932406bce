/* A hash table and a Bloom filter over the caller's arrays. Keys are uniform 64-bit integers. */
#include "native.h"

enum { FLAG_MASK = 0xff, FILTER_BLOCK_WORDS = 8 };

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

/* A key has one bit in each word of one block. */
INLINE uint64_t get_filter_bit(uint64_t key, int word) {
    return 1ull << ((key ^ key >> 29) * 0xbf58476d1ce4e5b9 >> (16 + 6 * word) & 63);
}

INLINE uint64_t *get_filter_block(const Py_buffer *filter, uint64_t key) {
    Py_ssize_t block_count = COUNT(*filter, uint64_t) / FILTER_BLOCK_WORDS;
    return (uint64_t *)filter->buf + FILTER_BLOCK_WORDS * scale_key(key, block_count);
}

static PyObject *add_to_filter(PyObject *self, PyObject *args) {
    BUFFER(filter); BUFFER(keys);
    if (!PyArg_ParseTuple(args, "w*y*", &filter, &keys)) return NULL;
    REQUIRE(COUNT(filter, uint64_t) >= FILTER_BLOCK_WORDS);
    for (Py_ssize_t i = 0; i < COUNT(keys, uint64_t); i++) {
        uint64_t key = ((uint64_t *)keys.buf)[i], *block = get_filter_block(&filter, key);
        for (int word = 0; word < FILTER_BLOCK_WORDS; word++) block[word] |= get_filter_bit(key, word);
    }
    Py_RETURN_NONE;
}

static PyObject *find_filter_matches(PyObject *self, PyObject *args) {
    BUFFER(filter); BUFFER(ids);
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "y*y*K", &filter, &ids, &multiplier)) return NULL;
    REQUIRE(COUNT(filter, uint64_t) >= FILTER_BLOCK_WORDS);
    const uint64_t *id = ids.buf;
    for (Py_ssize_t i = 0; i < COUNT(ids, uint64_t); i++)
        __builtin_prefetch(get_filter_block(&filter, id[i] * multiplier));
    PyObject *matches = PyList_New(0);
    for (Py_ssize_t i = 0; matches && i < COUNT(ids, uint64_t); i++) {
        const uint64_t key = id[i] * multiplier, *block = get_filter_block(&filter, key);
        int word = 0;
        while (word < FILTER_BLOCK_WORDS && block[word] & get_filter_bit(key, word)) word++;
        if (word < FILTER_BLOCK_WORDS) continue;
        PyObject *index = PyLong_FromSsize_t(i);
        if (!index || PyList_Append(matches, index)) Py_CLEAR(matches);
        Py_XDECREF(index);
    }
    return matches;
}

DEFINE_MODULE(_hash_table, METHOD(merge_entries), METHOD(add_to_filter), METHOD(find_filter_matches))
