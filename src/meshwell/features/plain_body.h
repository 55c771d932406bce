/* What the one-pass encoders of plain JSON and plain CSV share. They create no Python object per
 * value, and give None for any body that is not plain, valid or not.
 *
 * Every parse_ function returns the position after what it parsed, or NULL if that is not plain.
 * No rule accepts a NUL, so the one that ends a bytes object stops every scan. */
#pragma once
#include "codes.h"

enum { MAX_KEY_COUNT = 128 };

typedef struct {
    const char *text; /* The name, without quotation marks. */
    int length;
    int prefix_length; /* From the opening quotation mark to the value. */
    int column_index;  /* -1 for an unused column. */
} Key;

typedef struct {
    Rules rules;
    PyObject *names;
    const char *end;
    Column *columns;
    uint64_t *codes; /* `max_row_count` per column. */
    Py_ssize_t max_row_count, row_count;
    int key_count;
    Key keys[MAX_KEY_COUNT];
} Parser;

/* Reads 1 to 7 digits as one word. A loop would mispredict its exit once per value, which costs
 * more than all of this. Returns 0 for no digit, for more digits, or within 8 bytes of `end`. */
static inline int read_short_digits(const char *cursor, const char *end, uint64_t *value) {
    if (end - cursor < 8 || !PY_LITTLE_ENDIAN) return 0;
    uint64_t word;
    memcpy(&word, cursor, 8);
    word ^= 0x3030303030303030;
    uint64_t non_digits = (word | (word + 0x7676767676767676)) & 0x8080808080808080;
    if (!non_digits || (non_digits & 0x80)) return 0;
    int length = __builtin_ctzll(non_digits) / 8;
    word <<= 64 - 8 * length;
    word = (word * (10 << 8 | 1) >> 8) & 0x00FF00FF00FF00FF;
    word = (word * (100 << 16 | 1) >> 16) & 0x0000FFFF0000FFFF;
    *value = word * (10000ULL << 32 | 1) >> 32;
    return length;
}

/* Returns 0 if a required column is absent, or all columns are. */
static int fill_absent_columns(Parser *parser, const char *is_optional) {
    int has_column = 0;
    for (int index = 0; index < PyTuple_GET_SIZE(parser->names); index++) {
        int is_present = 0;
        for (int i = 0; i < parser->key_count; i++) is_present |= parser->keys[i].column_index == index;
        has_column |= is_present;
        uint64_t *codes = &parser->codes[index * parser->max_row_count];
        for (Py_ssize_t row = 0; !is_present && row < parser->row_count; row++)
            if (!is_optional[index] || !convert_missing(&parser->columns[index], &codes[row]))
                return 0;
    }
    return has_column;
}

static PyObject *create_batch(const Parser *parser, const uint32_t *field, Py_ssize_t field_count) {
    Py_ssize_t row_count = parser->row_count, last = PyTuple_GET_SIZE(parser->names) - 1;
    Py_ssize_t label_count = parser->columns[last].kind == LABEL ? row_count : 0;
    PyObject *indexes = PyBytes_FromStringAndSize(NULL, row_count * field_count * sizeof(uint16_t));
    PyObject *labels = PyBytes_FromStringAndSize(NULL, label_count);
    PyObject *batch = indexes && labels ? PyTuple_Pack(2, indexes, labels) : NULL;
    if (batch) {
        for (Py_ssize_t i = 0; i < field_count; i++, field = get_next_field(field))
            map_block(field, parser->codes, parser->max_row_count, row_count, field_count,
                      (uint16_t *)PyBytes_AS_STRING(indexes) + i);
        const uint64_t *label_codes = &parser->codes[last * parser->max_row_count];
        for (Py_ssize_t row = 0; row < label_count; row++)
            PyBytes_AS_STRING(labels)[row] = label_codes[row];
    }
    Py_XDECREF(indexes);
    Py_XDECREF(labels);
    return batch;
}
