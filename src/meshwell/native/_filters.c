/* Bloom and ribbon filters over the caller's memory. See _filters.pyi. */
#include "native.h"

enum { LINE_WORDS = 8, PREFETCH_LINE_COUNT = 32 };
enum { MIN_PARALLEL_PROBE_COUNT = 50000 }; /* Fewer take less time than regaining the GIL can. */
/* A shard has one word per column for each group of 64 slots. Its head has the first columns of all
   groups, and its tail the others, so that most probes end within one or two cache lines. */
enum { SLOT_COUNT = 32768, GROUP_COUNT = SLOT_COUNT / 64, HEAD_COLUMN_COUNT = 4, MAX_COLUMN_COUNT = 16 };

/* A Bloom filter has a `column_count` of 0, and its parts are lines. A ribbon's parts are shards. */
typedef struct { uint64_t *words, part_count, part_words; int column_count; } Filter;

INLINE Filter get_filter(const Py_buffer *buffer, int column_count) {
    uint64_t part_words = column_count ? GROUP_COUNT * column_count : LINE_WORDS;
    int is_valid = !column_count || (column_count > HEAD_COLUMN_COUNT && column_count <= MAX_COLUMN_COUNT);
    return (Filter){buffer->buf, is_valid ? COUNT(*buffer, uint64_t) / part_words : 0, part_words, column_count};
}

INLINE uint64_t *find_part(const Filter *filter, uint64_t key) {
    return filter->words + filter->part_words * ((key >> 32) * filter->part_count >> 32);
}

/* In a Bloom filter, a key has one bit in each word of one cache line. */
INLINE uint64_t get_bloom_bit(uint64_t key, int word) { return 1ull << (mix_bits(key) >> 6 * word & 63); }

static PyObject *add_to_bloom_filter(PyObject *self, PyObject *args) {
    BUFFER(buffer); BUFFER(keys);
    if (!PyArg_ParseTuple(args, "w*y*", &buffer, &keys)) return NULL;
    Filter filter = get_filter(&buffer, 0);
    REQUIRE(filter.part_count > 0);
    for (Py_ssize_t i = 0; i < COUNT(keys, uint64_t); i++) {
        uint64_t key = ((uint64_t *)keys.buf)[i], *line = find_part(&filter, key);
        for (int word = 0; word < LINE_WORDS; word++) line[word] |= get_bloom_bit(key, word);
    }
    Py_RETURN_NONE;
}

INLINE uint64_t *get_head(uint64_t *shard, uint64_t slot) { return shard + slot / 64 * HEAD_COLUMN_COUNT; }

INLINE uint64_t *get_tail(uint64_t *shard, uint64_t slot, int tail_count) {
    return get_head(shard, SLOT_COUNT) + slot / 64 * tail_count;
}

/* Bit i of `mask` selects the slot `first_slot + i`. */
typedef struct { uint64_t first_slot, mask; } Equation;

INLINE Equation get_equation(uint64_t key) {
    uint64_t hash = mix_bits(key);
    return (Equation){(hash >> 32) * (SLOT_COUNT - 64) >> 32, mix_bits(hash) | 1};
}

VECTORIZED static void solve_equations(uint64_t *shard, int column_count, const uint64_t *keys,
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
        if (slot % 64) continue;
        int tail_count = column_count - HEAD_COLUMN_COUNT;
        memcpy(get_head(shard, slot), bits, 8 * HEAD_COLUMN_COUNT);
        memcpy(get_tail(shard, slot, tail_count), bits + HEAD_COLUMN_COUNT, 8 * tail_count);
    }
}

static PyObject *build_ribbon_shard(PyObject *self, PyObject *args) {
    BUFFER(shard); BUFFER(keys);
    int column_count;
    if (!PyArg_ParseTuple(args, "w*iy*", &shard, &column_count, &keys)) return NULL;
    REQUIRE(column_count && get_filter(&shard, column_count).part_count == 1);
    uint64_t *masks = PyMem_Calloc(SLOT_COUNT, sizeof(uint64_t));
    if (!masks) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    solve_equations(shard.buf, column_count, keys.buf, COUNT(keys, uint64_t), masks);
    Py_END_ALLOW_THREADS
    PyMem_Free(masks);
    Py_RETURN_NONE;
}

/* `words` has `count` columns of the equation's first group, and then those of the next. */
INLINE int is_solution(const uint64_t *words, int count, Equation equation) {
    int offset = equation.first_slot % 64, parities = 0;
    uint64_t low_mask = equation.mask << offset, high_mask = equation.mask >> 1 >> (63 - offset);
    for (int column = 0; column < count; column++)
        parities |= __builtin_parityll((words[column] & low_mask) ^ (words[count + column] & high_mask));
    return !parities;
}

VECTORIZED static void probe_filters(const Filter *filters, Py_ssize_t filter_count, const uint64_t *id,
                                     Py_ssize_t count, uint64_t multiplier, char *is_match) {
    Py_ssize_t distance = 1 + PREFETCH_LINE_COUNT / filter_count;
    for (Py_ssize_t i = 0; i < count; i++) {
        uint64_t key = id[i] * multiplier, bits[LINE_WORDS];
        uint64_t next_key = id[Py_MIN(i + distance, count - 1)] * multiplier;
        Equation equation = get_equation(key), next_equation = get_equation(next_key);
        for (int word = 0; word < LINE_WORDS; word++) bits[word] = get_bloom_bit(key, word);
        for (const Filter *filter = filters; filter < filters + filter_count; filter++) {
            uint64_t *part = find_part(filter, key), *next_part = find_part(filter, next_key);
            if (filter->column_count) {
                int tail_count = filter->column_count - HEAD_COLUMN_COUNT;
                __builtin_prefetch(get_head(next_part, next_equation.first_slot));
                __builtin_prefetch(get_head(next_part, next_equation.first_slot + 64));
                *is_match++ = is_solution(get_head(part, equation.first_slot), HEAD_COLUMN_COUNT, equation) &&
                              is_solution(get_tail(part, equation.first_slot, tail_count), tail_count, equation);
            } else {
                __builtin_prefetch(next_part);
                uint64_t missing_bits = 0;
                for (int word = 0; word < LINE_WORDS; word++) missing_bits |= bits[word] & ~part[word];
                *is_match++ = !missing_bits;
            }
        }
    }
}

static PyObject *find_filter_matches(PyObject *self, PyObject *args) {
    BUFFER(column_counts); BUFFER(ids);
    PyObject *filter_list, *result = NULL;
    unsigned long long multiplier;
    if (!PyArg_ParseTuple(args, "O!y*y*K", &PyList_Type, &filter_list, &column_counts, &ids, &multiplier))
        return NULL;
    Py_ssize_t filter_count = PyList_GET_SIZE(filter_list), count = COUNT(ids, uint64_t);
    REQUIRE(column_counts.len == filter_count);
    if (!filter_count) return PyList_New(0);
    Py_buffer *buffers = PyMem_Calloc(filter_count, sizeof(Py_buffer));
    Filter *filters = PyMem_Calloc(filter_count, sizeof(Filter));
    char *is_match = PyMem_Malloc(count * filter_count), *end = is_match + count * filter_count;
    int is_valid = (buffers && filters && is_match) || PyErr_NoMemory();
    for (Py_ssize_t j = 0; is_valid && j < filter_count; j++) {
        is_valid = !PyObject_GetBuffer(PyList_GET_ITEM(filter_list, j), buffers + j, PyBUF_SIMPLE);
        filters[j] = get_filter(buffers + j, ((uint8_t *)column_counts.buf)[j]);
        if (is_valid && !filters[j].part_count)
            is_valid = !!PyErr_Format(PyExc_ValueError, "filter %zd requires more bytes or another column count", j);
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
    for (Py_ssize_t j = 0; buffers && j < filter_count; j++) PyBuffer_Release(buffers + j);
    PyMem_Free(buffers);
    PyMem_Free(filters);
    PyMem_Free(is_match);
    return result;
}

DEFINE_MODULE(_filters, METHOD(add_to_bloom_filter), METHOD(build_ribbon_shard), METHOD(find_filter_matches))
