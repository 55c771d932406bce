/* A hash table over the caller's arrays. See _hash_table.pyi. */
#include "native.h"

enum { FLAG_MASK = 0xff, FINGERPRINT_MASK = 0xff00, DAY_SHIFT = 16, MAX_DAY = 0xffff };
enum { CONTENT_CHANGED = 0x80, DAY_S = 86400 };

INLINE Py_ssize_t scale_key(uint64_t key, Py_ssize_t count) { return (key >> 32) * count >> 32; }

/* Return the slot that has `key`, or else the empty slot for it, or -1 if the table is full. */
INLINE Py_ssize_t find_slot(const uint64_t *slot_keys, Py_ssize_t size, uint64_t key) {
    Py_ssize_t first_slot = scale_key(key, size), slot = first_slot;
    while (slot_keys[slot] && slot_keys[slot] != key)
        if ((slot = slot + 1 < size ? slot + 1 : 0) == first_slot) return -1;
    return slot;
}

INLINE uint32_t join_values(uint32_t first, uint32_t second) {
    return Py_MAX(first, second) >> DAY_SHIFT << DAY_SHIFT | ((first | second) & FLAG_MASK) |
           (first & FINGERPRINT_MASK ?: second & FINGERPRINT_MASK);
}

static PyObject *create_values(PyObject *self, PyObject *args) {
    BUFFER(flags); BUFFER(contents); BUFFER(times);
    double earliest, retention;
    if (!PyArg_ParseTuple(args, "y*y*y*dd", &flags, &contents, &times, &earliest, &retention))
        return NULL;
    Py_ssize_t count = flags.len, width = count ? COUNT(contents, uint16_t) / count : 0;
    REQUIRE(COUNT(times, double) == count && contents.len == 2 * width * count);
    PyObject *result = PyBytes_FromStringAndSize(NULL, count * sizeof(uint32_t));
    const uint8_t *flag = flags.buf;
    const uint16_t *content = contents.buf;
    const double *time = times.buf;
    for (Py_ssize_t i = 0; result && i < count; i++) {
        uint64_t hash = 0;
        for (Py_ssize_t j = 0; j < width; j++) hash = hash * GOLDEN_RATIO + *content++;
        double day = ((time[i] > earliest ? time[i] : earliest) + retention) / DAY_S + 1;
        uint32_t expiry_day = day >= MAX_DAY ? MAX_DAY : day >= 1 ? day : 1;
        ((uint32_t *)PyBytes_AS_STRING(result))[i] =
            expiry_day << DAY_SHIFT | (1 + scale_key(mix_bits(hash), 255)) << 8 | flag[i];
    }
    return result;
}

static PyObject *merge_values(PyObject *self, PyObject *args) {
    BUFFER(table_keys); BUFFER(table_values); BUFFER(ids); BUFFER(stored_values); BUFFER(values);
    unsigned long long multiplier;
    unsigned int min_value;
    if (!PyArg_ParseTuple(args, "w*w*y*Ky*y*I", &table_keys, &table_values, &ids, &multiplier,
                          &stored_values, &values, &min_value))
        return NULL;
    Py_ssize_t size = COUNT(table_keys, uint64_t), count = COUNT(ids, uint64_t), added_count = 0;
    REQUIRE(size > 0 && size <= UINT32_MAX && COUNT(table_values, uint32_t) == size);
    REQUIRE(COUNT(values, uint32_t) == count);
    REQUIRE(!stored_values.len || stored_values.len == values.len);
    uint64_t *slot_keys = table_keys.buf, *id = ids.buf;
    uint32_t *slot_values = table_values.buf, *stored = stored_values.buf, *value = values.buf;
    for (Py_ssize_t i = 0; i < count; i++) {
        __builtin_prefetch(slot_keys + scale_key(id[i] * multiplier, size));
        __builtin_prefetch(slot_values + scale_key(id[i] * multiplier, size));
    }
    PyObject *result = PyBytes_FromStringAndSize(NULL, count);
    if (!result) return NULL;
    uint8_t *previous_flags = (uint8_t *)PyBytes_AS_STRING(result);
    for (Py_ssize_t i = 0; i < count; i++) {
        uint64_t key = id[i] * multiplier;
        previous_flags[i] = 0;
        if (!key) continue;
        Py_ssize_t slot = find_slot(slot_keys, size, key);
        if (slot < 0) Py_DECREF(result);
        REQUIRE(slot >= 0);
        added_count += !slot_keys[slot];
        uint32_t previous = slot_values[slot] < min_value ? 0 : slot_values[slot];
        if (stored_values.len && stored[i] >= min_value) previous = join_values(previous, stored[i]);
        slot_keys[slot] = key;
        slot_values[slot] = join_values(previous, value[i]);
        int is_changed = (slot_values[slot] ^ value[i]) & FINGERPRINT_MASK;
        previous_flags[i] = (previous & FLAG_MASK) | (is_changed ? CONTENT_CHANGED : 0);
    }
    return Py_BuildValue("nN", added_count, result);
}

static PyObject *find_values(PyObject *self, PyObject *args) {
    BUFFER(table_keys); BUFFER(table_values); BUFFER(ids); BUFFER(values);
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "y*y*y*Kw*", &table_keys, &table_values, &ids, &multiplier, &values))
        return NULL;
    Py_ssize_t size = COUNT(table_keys, uint64_t), count = COUNT(ids, uint64_t);
    REQUIRE(size > 0 && size <= UINT32_MAX && COUNT(table_values, uint32_t) == size);
    REQUIRE(COUNT(values, uint32_t) == count);
    uint32_t *slot_values = table_values.buf, *value = values.buf;
    for (Py_ssize_t i = 0; i < count; i++)
        __builtin_prefetch((uint64_t *)table_keys.buf + scale_key(((uint64_t *)ids.buf)[i] * multiplier, size));
    for (Py_ssize_t i = 0; i < count; i++) {
        Py_ssize_t slot = find_slot(table_keys.buf, size, ((uint64_t *)ids.buf)[i] * multiplier);
        if (slot >= 0) value[i] = Py_MAX(value[i], slot_values[slot]);
    }
    Py_RETURN_NONE;
}

static PyObject *list_entries(PyObject *self, PyObject *args) {
    BUFFER(table_keys); BUFFER(table_values);
    if (!PyArg_ParseTuple(args, "y*y*", &table_keys, &table_values)) return NULL;
    Py_ssize_t size = COUNT(table_keys, uint64_t), count = 0;
    REQUIRE(COUNT(table_values, uint32_t) == size);
    const uint64_t *slot_keys = table_keys.buf;
    for (Py_ssize_t slot = 0; slot < size; slot++) count += slot_keys[slot] != 0;
    PyObject *keys = PyBytes_FromStringAndSize(NULL, count * sizeof(uint64_t));
    PyObject *values = PyBytes_FromStringAndSize(NULL, count * sizeof(uint32_t));
    /* The next entry overwrites an empty slot's copy, which saves an unpredictable branch. */
    for (Py_ssize_t slot = 0, i = 0; keys && values && i < count; i += slot_keys[slot++] != 0) {
        ((uint64_t *)PyBytes_AS_STRING(keys))[i] = slot_keys[slot];
        ((uint32_t *)PyBytes_AS_STRING(values))[i] = ((uint32_t *)table_values.buf)[slot];
    }
    return Py_BuildValue("NN", keys, values);
}

DEFINE_MODULE(_hash_table, METHOD(create_values), METHOD(merge_values), METHOD(find_values), METHOD(list_entries))
