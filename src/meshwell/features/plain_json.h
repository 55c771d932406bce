/* Plain JSON is an object of equally long arrays, or an array of objects that all have the same
 * keys in the same order. Its values are scalars that need no normalization, and its strings are
 * ASCII without escapes. json_body.py handles any other body. */
#pragma once
#include "plain_body.h"

enum { MAX_INTEGER_DIGIT_COUNT = 18 };

static inline const char *skip_space(const char *cursor) {
    if (__builtin_expect(*cursor > ' ', 1)) return cursor;
    while (*cursor == ' ' || *cursor == '\n' || *cursor == '\r' || *cursor == '\t') cursor++;
    return cursor;
}

static inline const char *parse_string(const char *cursor) {
    if (*cursor++ != '"') return NULL;
    for (; *cursor != '"'; cursor++)
        if ((signed char)*cursor < ' ' || *cursor == '\\') return NULL;
    return cursor + 1;
}

static inline const char *parse_digits(const char *cursor, uint64_t *digits) {
    if (!is_digit(*cursor)) return NULL;
    do *digits = *digits * 10 + (*cursor++ - '0');
    while (is_digit(*cursor));
    return cursor;
}

static inline const char *parse_number(const Column *column, const char *start, uint64_t *code) {
    static const double powers_of_ten[MAX_EXACT_DIGIT_COUNT] = {
        1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14};
    int64_t sign = *start == '-' ? -1 : 1;
    uint64_t digits = 0, exponent = 0;
    const char *first = start + (sign < 0), *point = parse_digits(first, &digits), *end = point;
    if (!point || (*first == '0' && point - first > 1)) return NULL;
    if (*point == '.' && !(end = parse_digits(point + 1, &digits))) return NULL;
    int is_exact = end - first <= MAX_EXACT_DIGIT_COUNT;
    if (*end == 'e' || *end == 'E') {
        if (!(end = parse_digits(end + 1 + (end[1] == '+' || end[1] == '-'), &exponent))) return NULL;
        is_exact = 0;
    }
    if (end - start > MAX_NUMBER_LENGTH) return NULL;
    if (!column) return end;
    if (end == point) {
        if (end - first > MAX_INTEGER_DIGIT_COUNT) return NULL;
        return convert_integer(column, sign * (int64_t)digits, code) ? end : NULL;
    }
    /* Both operands are exact, so the quotient is the correctly rounded value. */
    char *parsed_end;
    double value = is_exact ? sign * (int64_t)digits / powers_of_ten[end - point - 1]
                            : PyOS_string_to_double(start, &parsed_end, NULL);
    return convert_double(column, value, code) ? end : NULL;
}

__attribute__((noinline)) static const char *
parse_any_value(const Parser *parser, const Column *column, const char *cursor, uint64_t *code) {
    if (*cursor == '"') {
        const char *end = parse_string(cursor);
        if (!end || !column) return end;
        return convert_text(&parser->rules, column, cursor + 1, end - cursor - 2, code) ? end : NULL;
    }
    if (*cursor <= '9') return parse_number(column, cursor, code);
    if (!strncmp(cursor, "null", 4))
        return !column || convert_missing(column, code) ? cursor + 4 : NULL;
    int is_true = !strncmp(cursor, "true", 4);
    if (!is_true && strncmp(cursor, "false", 5)) return NULL;
    if (column && column->kind == NUMBER) return NULL;
    return !column || convert_integer(column, is_true, code) ? cursor + 5 - is_true : NULL;
}

/* Unsigned numbers with at most 7 digits on each side of the point skip `parse_any_value`. */
INLINE const char *parse_value(const Parser *parser, const Column *column, const char *cursor,
                               uint64_t *restrict code) {
    static const int32_t scales[8] = {1, 10, 100, 1000, 10000, 100000, 1000000, 10000000};
    uint64_t integer, fraction;
    int length = read_short_digits(cursor, parser->end, &integer);
    if (length && !((*cursor == '0') & (length > 1))) {
        const char *end = cursor + length;
        if (*end != '.' && (*end | 0x20) != 'e')
            return !column || convert_integer(column, integer, code) ? end : NULL;
        if (*end == '.' && (length = read_short_digits(end + 1, parser->end, &fraction)) &&
            (end[1 + length] | 0x20) != 'e') {
            double value = (double)(int64_t)(integer * scales[length] + fraction) / scales[length];
            return !column || convert_double(column, value, code) ? end + 1 + length : NULL;
        }
    }
    return parse_any_value(parser, column, cursor, code);
}

static inline int is_same_key(const Key *key, const char *text, Py_ssize_t length) {
    return key->length == length && !memcmp(key->text, text, length);
}

/* Parses `"name":`. Records a new key, or checks that the name is that of `keys[key_index]`. */
static const char *parse_key(Parser *parser, int key_index, int is_new, const char *cursor) {
    const char *end = parse_string(cursor);
    if (!end || end - cursor - 2 > MAX_TEXT_LENGTH || *skip_space(end) != ':') return NULL;
    if (key_index >= (is_new ? MAX_KEY_COUNT : parser->key_count)) return NULL;
    const char *value = skip_space(skip_space(end) + 1);
    Key key = {cursor + 1, end - cursor - 2, value - cursor, -1};
    if (is_new) {
        for (int i = 0; i < key_index; i++)
            if (is_same_key(&parser->keys[i], key.text, key.length)) return NULL;
        for (int i = 0; i < PyTuple_GET_SIZE(parser->names); i++) {
            PyObject *name = PyTuple_GET_ITEM(parser->names, i);
            if (is_same_key(&key, PyBytes_AS_STRING(name), PyBytes_GET_SIZE(name)))
                key.column_index = i;
        }
        parser->keys[parser->key_count++] = key;
    } else if (!is_same_key(&parser->keys[key_index], key.text, key.length)) {
        return NULL;
    }
    return value;
}

/* Whether `cursor` is at the same bytes as precede the key's value in the first row. */
static inline int has_key_prefix(const Parser *parser, const Key *key, const char *cursor) {
    return parser->end - cursor >= key->prefix_length && !memcmp(cursor, key->text - 1, key->prefix_length);
}

/* Parses the leading one-digit values below `limit`, four at a time. Returns their count. */
INLINE Py_ssize_t parse_single_digits(const Parser *parser, const char *text, int limit,
                                      uint64_t *restrict codes) {
    const uint64_t each_value = 0x0001000100010001;
    Py_ssize_t row = 0, max_row_count = Py_MIN(parser->max_row_count - 1, (parser->end - text) / 2);
    for (uint64_t word; PY_LITTLE_ENDIAN && row + 4 <= max_row_count; row += 4) {
        memcpy(&word, text + 2 * row, sizeof word);
        word ^= each_value * (',' << 8 | '0'); /* A digit and its comma become a 16-bit value. */
        if ((word | (word + each_value * (16 - limit))) & each_value * 0xFFF0) break;
        for (int i = 0; i < 4; i++) codes[row + i] = (uint16_t)(word >> 16 * i);
    }
    return row;
}

/* Each loop starts with `cursor` at the opening bracket or at a comma. */
INLINE const char *parse_array(const Parser *parser, const Column *column, const char *cursor,
                               uint64_t *restrict codes, Py_ssize_t *row_count) {
    const char *end = parser->end;
    Py_ssize_t row = 0, max_row_count = parser->max_row_count;
    int is_category = column && column->kind == CATEGORY;
    if (column && column->kind != NUMBER) {
        row = parse_single_digits(parser, cursor + 1, is_category ? 10 : 2, codes);
        cursor += 2 * row;
    }
    do {
        /* Most values are small integer codes, which are their own 64-bit codes. */
        for (int length; is_category && row < max_row_count; cursor += length + 1, row++) {
            length = read_short_digits(cursor + 1, end, &codes[row]);
            if (!length || cursor[length + 1] != ',' || ((cursor[1] == '0') & (length > 1))) break;
        }
        if (row == max_row_count) return NULL;
        if (!(cursor = parse_value(parser, column, skip_space(cursor + 1), &codes[row++]))) return NULL;
    } while (*(cursor = skip_space(cursor)) == ',');
    *row_count = row;
    return *cursor == ']' ? cursor : NULL;
}

static const char *parse_columns(Parser *parser, const char *cursor) {
    do {
        int key_index = parser->key_count;
        cursor = parse_key(parser, key_index, 1, skip_space(cursor + 1));
        if (!cursor || *cursor != '[') return NULL;
        int index = parser->keys[key_index].column_index;
        const Column *column = index < 0 ? NULL : &parser->columns[index];
        Py_ssize_t row_count;
        uint64_t *codes = &parser->codes[Py_MAX(index, 0) * parser->max_row_count];
        cursor = parse_array(parser, column, cursor, codes, &row_count);
        if (!cursor || (key_index > 0 && row_count != parser->row_count)) return NULL;
        parser->row_count = row_count;
    } while (*(cursor = skip_space(cursor + 1)) == ',');
    return *cursor == '}' ? cursor + 1 : NULL;
}

static const char *parse_rows(Parser *parser, const char *cursor) {
    do {
        if (*(cursor = skip_space(cursor + 1)) != '{') return NULL;
        Py_ssize_t row = parser->row_count++;
        if (row == parser->max_row_count) return NULL;
        int key_index = 0;
        do {
            const Key *key = &parser->keys[key_index];
            cursor = skip_space(cursor + 1);
            if (key_index < parser->key_count && has_key_prefix(parser, key, cursor))
                cursor = skip_space(cursor + key->prefix_length);
            else if (!(cursor = parse_key(parser, key_index, row == 0, cursor)))
                return NULL;
            int index = key->column_index;
            uint64_t *code = &parser->codes[Py_MAX(index, 0) * parser->max_row_count + row];
            if (!(cursor = parse_value(parser, index < 0 ? NULL : &parser->columns[index], cursor, code)))
                return NULL;
            key_index++;
        } while (*(cursor = skip_space(cursor)) == ',');
        if (*cursor != '}' || key_index != parser->key_count) return NULL;
    } while (*(cursor = skip_space(cursor + 1)) == ',');
    return *cursor == ']' ? cursor + 1 : NULL;
}

static const char *parse_document(Parser *parser, const char *cursor) {
    cursor = skip_space(cursor);
    cursor = *cursor == '{' ? parse_columns(parser, cursor) : *cursor == '[' ? parse_rows(parser, cursor) : NULL;
    return cursor ? skip_space(cursor) : NULL;
}
