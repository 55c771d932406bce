/* Plain values to codes, and codes to indexes. */
#pragma once
#include "native.h"

enum { CATEGORY, NUMBER, LABEL };
enum { DIRECT, HASHED, DIRECT_WITH_MISSING_PARAMETER }; /* A field's mapping. */
/* The uint32 words of a packed field. Its column indexes start at FIELD_COLUMNS. */
enum { FIELD_OFFSET, FIELD_SIZE, FIELD_MAPPING, FIELD_COLUMN_COUNT, FIELD_COLUMNS };
enum { MAX_TEXT_LENGTH = 1024, MAX_NUMBER_LENGTH = 64, MAX_EXACT_DIGIT_COUNT = 15 };
enum { MAX_SCANNED_EDGE_COUNT = 16 };
static const uint64_t MISSING_CODE = 0x8000000000000000;

typedef struct {
    int kind;
    const double *edges;
    Py_ssize_t edge_count;
} Column;

typedef struct {
    PyObject *normalize, *absent_marker;
    const char *cell_text; /* The UTF-8 text that spans, as (offset, length), refer to. */
    Py_ssize_t cell_text_length;
    const uint64_t *reserved_codes;
    Py_ssize_t reserved_count;
    int decimal_mark; /* A character, or -1 to pass every fraction to the callback. */
} Rules;

static inline int is_digit(char character) { return (unsigned char)(character - '0') < 10; }

/* FNV-1a of the text with ASCII letters in lower case, folded so that the low bits mix. */
static uint64_t hash_text(const char *text, Py_ssize_t length) {
    uint64_t hash = 0xCBF29CE484222325;
    for (Py_ssize_t i = 0; i < length; i++) hash = (hash ^ Py_TOLOWER(text[i])) * 0x100000001B3;
    return hash ^ hash >> 32;
}

/* Returns the number of `edges` that are at most `value`. Neither loop branches on the value. */
static inline uint64_t find_bucket(const double *edges, size_t count, double value) {
    typedef double Pair __attribute__((vector_size(16), aligned(8)));
    const double *edge = edges;
    for (; count > MAX_SCANNED_EDGE_COUNT; count -= count / 2)
        edge += (edge[count / 2] <= value) * (count / 2);
    int64_t __attribute__((vector_size(16))) sums = {0}; /* A true comparison is -1. */
    for (size_t i = 0; i + 2 <= count; i += 2) sums += *(const Pair *)&edge[i] <= value;
    return edge - edges - sums[0] - sums[1] + (count & (edge[count - 1] <= value));
}

/* Each function for one value stores the code and returns 1, or returns 0 if the value is not plain. */
static inline int convert_double(const Column *column, double value, uint64_t *code) {
    if (!isfinite(value)) return 0;
    if (column->kind == NUMBER) {
        *code = find_bucket(column->edges, column->edge_count, value);
    } else if (column->kind == LABEL) {
        *code = value == 1;
        return value == 0 || value == 1;
    } else if (value == trunc(value)) {
        uint64_t magnitude = fabs(value) < 0x1p64 ? fabs(value) : fmod(fabs(value), 0x1p64);
        *code = value < 0 ? -magnitude : magnitude;
    } else {
        memcpy(code, &value, sizeof value);
        *code *= 0x9E3779B97F4A7C15;
        *code ^= *code >> 32;
    }
    return 1;
}

static inline int convert_integer(const Column *column, int64_t value, uint64_t *code) {
    if (column->kind == NUMBER) return convert_double(column, value, code);
    *code = value;
    return column->kind == CATEGORY || *code <= 1;
}

static inline int convert_missing(const Column *column, uint64_t *code) {
    *code = column->kind == NUMBER ? (uint64_t)column->edge_count + 1 : MISSING_CODE;
    return column->kind != LABEL;
}

/* Plain text is printable ASCII with single inner spaces, no trailing period, and a letter that no
 * number contains. */
static int convert_word(const Rules *rules, const char *text, Py_ssize_t length, uint64_t *code) {
    if (*text == ' ' || text[length - 1] == ' ' || text[length - 1] == '.') return 0;
    int has_letter = 0;
    for (Py_ssize_t i = 0; i < length; i++) {
        if (text[i] < ' ' || text[i] > '~' || (text[i] == ' ' && text[i + 1] == ' ')) return 0;
        has_letter |= Py_ISALPHA(text[i]) && Py_TOLOWER(text[i]) != 'e';
    }
    *code = hash_text(text, length);
    for (Py_ssize_t i = 0; i < rules->reserved_count; i++)
        if (*code == rules->reserved_codes[i]) return 0;
    return has_letter;
}

/* The common spellings of a label. The callback has the others. */
static inline int convert_label_word(const char *text, Py_ssize_t length, uint64_t *code) {
    *code = (length == 4 && !PyOS_strnicmp(text, "true", 4)) ||
            (length == 3 && !PyOS_strnicmp(text, "yes", 3));
    return *code || (length == 5 && !PyOS_strnicmp(text, "false", 5)) ||
           (length <= 2 && !PyOS_strnicmp(text, "no", length));
}

/* Removes one dollar, pound or euro sign from either end, and a space beside it. */
static inline void remove_currency_sign(const char **text, Py_ssize_t *length) {
    static const struct { char text[4]; int length; } signs[] = {{"$", 1}, {"\u00a3", 2}, {"\u20ac", 3}};
    if (is_digit(**text) && is_digit((*text)[*length - 1])) return;
    for (int i = 0; i < 3 && *length > signs[i].length; i++) {
        int size = signs[i].length;
        if (!memcmp(*text, signs[i].text, size)) {
            size += (*text)[size] == ' ' && *length > size + 1;
            *text += size, *length -= size;
            return;
        }
        if (!memcmp(*text + *length - size, signs[i].text, size)) {
            *length -= size + ((*text)[*length - size - 1] == ' ');
            return;
        }
    }
}

/* A number with too many digits for an exact quotient, or with groups of three digits before a
 * fraction, which make the decimal mark unambiguous. */
static int convert_long_number(const Rules *rules, const Column *column, const char *text,
                               Py_ssize_t length, uint64_t *code) {
    char number[MAX_NUMBER_LENGTH + 1], *output = number;
    if (length > MAX_NUMBER_LENGTH || length == 0) return 0;
    const char *end = text + length, group_mark = rules->decimal_mark == '.' ? ',' : '.';
    if (*text == '-') *output++ = *text++;
    const char *first = text;
    while (text < end && is_digit(*text)) *output++ = *text++;
    if (text == first) return 0;
    int can_group = text - first <= 3 && *first != '0', is_grouped = 0;
    for (; can_group && end - text > 5 && *text == group_mark; text += 4, is_grouped = 1)
        for (int i = 1; i <= 3; i++)
            if (!is_digit(*output++ = text[i])) return 0;
    if (end - text > 1 && (uint8_t)*text == rules->decimal_mark)
        for (*output++ = '.', text++; text < end && is_digit(*text);) *output++ = *text++;
    else if (is_grouped)
        return 0;
    *output = 0;
    return text == end && convert_double(column, PyOS_string_to_double(number, NULL, NULL), code);
}

static inline int convert_text(const Rules *rules, const Column *column, const char *text,
                               Py_ssize_t length, uint64_t *code) {
    if (length == 0) return convert_missing(column, code);
    if (length > MAX_TEXT_LENGTH) return 0;
    if (column->kind == NUMBER) remove_currency_sign(&text, &length);
    const char *cursor = text + (*text == '-'), *first_digit = cursor;
    const char *end = text + Py_MIN(length, MAX_EXACT_DIGIT_COUNT);
    int64_t digits = 0, scale = 1, sign = *text == '-' ? -1 : 1;
    while (cursor < end && is_digit(*cursor)) digits = digits * 10 + (*cursor++ - '0');
    if (cursor > first_digit && cursor < end && (uint8_t)*cursor == rules->decimal_mark)
        for (cursor++; cursor < end && is_digit(*cursor); scale *= 10)
            digits = digits * 10 + (*cursor++ - '0');
    if (cursor != text + length || cursor == first_digit)
        return column->kind == LABEL    ? convert_label_word(text, length, code)
               : column->kind == NUMBER ? convert_long_number(rules, column, text, length, code)
                                        : convert_word(rules, text, length, code);
    if (scale == 1) return convert_integer(column, sign * digits, code);
    /* Both operands are exact, so the quotient is the correctly rounded value. */
    return convert_double(column, (double)(sign * digits) / scale, code);
}

static void load_edges(Column *column, PyObject *edges) {
    column->kind = edges == Py_None ? LABEL : CATEGORY;
    if (PyBytes_Check(edges) && PyBytes_GET_SIZE(edges) >= 8) {
        column->kind = NUMBER;
        column->edges = (const double *)PyBytes_AS_STRING(edges);
        column->edge_count = PyBytes_GET_SIZE(edges) / 8;
    }
}

INLINE const uint32_t *get_next_field(const uint32_t *field) {
    return field + FIELD_COLUMNS + field[FIELD_COLUMN_COUNT];
}

/* Returns 0 if the fields are malformed. */
static Py_ssize_t count_fields(const uint32_t *field, Py_ssize_t word_count, Py_ssize_t column_count) {
    const uint32_t *end = field + word_count;
    Py_ssize_t field_count = 0;
    for (; field < end; field = get_next_field(field), field_count++) {
        Py_ssize_t remaining_count = end - field - FIELD_COLUMNS;
        if (remaining_count < 0 || remaining_count < field[FIELD_COLUMN_COUNT] || field[FIELD_SIZE] == 0) return 0;
        for (uint32_t i = 0; i < field[FIELD_COLUMN_COUNT]; i++)
            if (field[FIELD_COLUMNS + i] >= column_count) return 0;
    }
    return field_count;
}

static inline uint64_t reduce_code(uint64_t code, uint64_t size, uint64_t modulus) {
    if (__builtin_expect(code < modulus, 1)) return code;
    return code == MISSING_CODE ? size - 1 : code % modulus;
}

/* Each column has `stride` consecutive entries in `codes`. */
static void map_block(const uint32_t *field, const uint64_t *codes, Py_ssize_t stride,
                      Py_ssize_t row_count, Py_ssize_t field_count, uint16_t *restrict indexes) {
    uint64_t offset = field[FIELD_OFFSET], size = field[FIELD_SIZE];
    const uint32_t *columns = field + FIELD_COLUMNS, column_count = field[FIELD_COLUMN_COUNT];
    if (!column_count) {
        for (Py_ssize_t row = 0; row < row_count; row++) indexes[row * field_count] = offset;
    } else if (field[FIELD_MAPPING] != HASHED) {
        uint64_t modulus = size - (field[FIELD_MAPPING] == DIRECT_WITH_MISSING_PARAMETER);
        codes += columns[0] * stride;
        for (Py_ssize_t row = 0; row < row_count; row++)
            indexes[row * field_count] = offset + reduce_code(codes[row], size, modulus);
    } else {
        for (Py_ssize_t row = 0; row < row_count; row++) {
            uint64_t code = 0;
            for (uint32_t i = 0; i < column_count; i++)
                code = ((code + codes[columns[i] * stride + row]) * 0x9E3779B97F4A7C15 >> 24) * 1009;
            indexes[row * field_count] = offset + code % size;
        }
    }
}
