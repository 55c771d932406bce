/* A hash table and a Bloom filter over the caller's arrays. See _hash_table.pyi. */
#include "native.h"

enum { FLAG_MASK = 0xff, FINGERPRINT_MASK = 0xff00, DAY_SHIFT = 16, MAX_DAY = 0xffff };
enum { CONTENT_CHANGED = 0x80, DAY_S = 86400, LINE_WORDS = 8, PREFETCH_LINE_COUNT = 32 };
enum { MIN_PARALLEL_PROBE_COUNT = 50000 }; /* Fewer take less time than regaining the GIL can. */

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

/* A key has one bit in each word of one cache line. */
INLINE uint64_t get_filter_bit(uint64_t key, int word) { return 1ull << (mix_bits(key) >> 6 * word & 63); }

INLINE uint64_t *get_line(const Py_buffer *filter, uint64_t key) {
    return (uint64_t *)filter->buf + LINE_WORDS * scale_key(key, COUNT(*filter, uint64_t[LINE_WORDS]));
}

static PyObject *add_to_filter(PyObject *self, PyObject *args) {
    BUFFER(filter); BUFFER(keys);
    if (!PyArg_ParseTuple(args, "w*y*", &filter, &keys)) return NULL;
    REQUIRE(COUNT(filter, uint64_t) >= LINE_WORDS);
    for (Py_ssize_t i = 0; i < COUNT(keys, uint64_t); i++) {
        uint64_t key = ((uint64_t *)keys.buf)[i], *line = get_line(&filter, key);
        for (int word = 0; word < LINE_WORDS; word++) line[word] |= get_filter_bit(key, word);
    }
    Py_RETURN_NONE;
}

VECTORIZED static void probe_filters(const Py_buffer *filters, Py_ssize_t filter_count,
                                     const uint64_t *id, Py_ssize_t count, uint64_t multiplier,
                                     char *is_match) {
    Py_ssize_t distance = 1 + PREFETCH_LINE_COUNT / filter_count;
    for (Py_ssize_t i = 0; i < count; i++) {
        uint64_t key = id[i] * multiplier, bits[LINE_WORDS];
        uint64_t next_key = id[Py_MIN(i + distance, count - 1)] * multiplier;
        for (int word = 0; word < LINE_WORDS; word++) bits[word] = get_filter_bit(key, word);
        for (Py_ssize_t j = 0; j < filter_count; j++) {
            __builtin_prefetch(get_line(filters + j, next_key));
            uint64_t missing_bits = 0, *line = get_line(filters + j, key);
            for (int word = 0; word < LINE_WORDS; word++) missing_bits |= bits[word] & ~line[word];
            *is_match++ = !missing_bits;
        }
    }
}

static PyObject *find_filter_matches(PyObject *self, PyObject *args) {
    BUFFER(ids);
    PyObject *filter_list, *result = NULL;
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "O!y*K", &PyList_Type, &filter_list, &ids, &multiplier)) return NULL;
    Py_ssize_t filter_count = PyList_GET_SIZE(filter_list), count = COUNT(ids, uint64_t);
    if (!filter_count) return PyList_New(0);
    Py_buffer *filters = PyMem_Calloc(filter_count, sizeof(Py_buffer));
    char *is_match = PyMem_Malloc(count * filter_count), *end = is_match + count * filter_count;
    int is_valid = (filters && is_match) || PyErr_NoMemory();
    for (Py_ssize_t j = 0; is_valid && j < filter_count; j++) {
        is_valid = !PyObject_GetBuffer(PyList_GET_ITEM(filter_list, j), filters + j, PyBUF_SIMPLE) &&
                   (COUNT(filters[j], uint64_t) >= LINE_WORDS ||
                    PyErr_Format(PyExc_ValueError, "filter %zd is shorter than one line", j));
    }
    if (is_valid) {
        PyThreadState *thread_state = count * filter_count >= MIN_PARALLEL_PROBE_COUNT ? PyEval_SaveThread() : NULL;
        probe_filters(filters, filter_count, ids.buf, count, multiplier, is_match);
        if (thread_state) PyEval_RestoreThread(thread_state);
        result = PyList_New(0);
    }
    for (char *match = is_match; result && (match = memchr(match, 1, end - match)); match++) {
        PyObject *index = PyLong_FromSsize_t(match - is_match);
        if (!index || PyList_Append(result, index)) Py_CLEAR(result);
        Py_XDECREF(index);
    }
    for (Py_ssize_t j = 0; filters && j < filter_count; j++) PyBuffer_Release(filters + j);
    PyMem_Free(filters);
    PyMem_Free(is_match);
    return result;
}

DEFINE_MODULE(_hash_table, METHOD(create_values), METHOD(merge_values), METHOD(find_values),
              METHOD(add_to_filter), METHOD(find_filter_matches))
