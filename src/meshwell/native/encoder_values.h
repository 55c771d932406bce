/* Plain values to 64-bit codes. Each convert_ function returns DEFERRED_CODE for a value that is
 * invalid or not plainly spelled, which features/rules.py then reads or refuses. */
#pragma once
#include "native.h"

enum { MAX_TEXT_LENGTH = 1024, MAX_DIGIT_COUNT = 19, MAX_NUMBER_LENGTH = 40, MAX_RESERVED_WORD_LENGTH = 15 };
static const uint64_t MISSING_CODE = 1ULL << 63, DEFERRED_CODE = (1ULL << 63) + 1;
static const uint64_t FNV_OFFSET = 0xCBF29CE484222325, FNV_PRIME = 0x100000001B3;

/* The arguments of compile_column, which _encoder.pyi describes. Never modified. */
typedef struct {
    enum { CATEGORY, NUMBER, ID, TIME } role;
    int is_closed, keeps_value, reads_leading_zeros;
    double low, high;
    Py_ssize_t name_length, edge_count, key_count;
    const char *name;
    const double *edges;
    const uint64_t *keys, *key_codes;
    PyObject *arguments; /* Owns the memory of the pointers above. */
} Column;

INLINE int is_digit(char character) { return (unsigned char)(character - '0') < 10; }

/* FNV-1a of the text with ASCII letters in lower case, folded so that the low bits mix. */
static uint64_t hash_text(const char *text, Py_ssize_t length) {
    uint64_t hash = FNV_OFFSET;
    for (Py_ssize_t i = 0; i < length; i++) hash = (hash ^ Py_TOLOWER(text[i])) * FNV_PRIME;
    return hash ^ hash >> 32;
}

/* One step of SplitMix64. The result is never 0, which means that a row has no id. */
INLINE uint64_t hash_integer_id(uint64_t id) { return mix_bits(id + GOLDEN_RATIO) ?: 1; }

/* An id in upper case equals its lower case, and a UUID equals its 32 digits. An id in mixed case
 * keeps its case, because base-62 ids can differ in nothing else. Only ASCII letters are folded
 * here, so IdRule converts an id with others to upper case. */
static uint64_t hash_text_id(const char *text, Py_ssize_t length) {
    int is_uuid = length == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-';
    int has_lower_case = 0;
    for (Py_ssize_t i = 0; i < length; i++) has_lower_case |= 'a' <= text[i] && text[i] <= 'z';
    uint64_t hash = FNV_OFFSET;
    for (Py_ssize_t i = 0; i < length; i++)
        if (!is_uuid || text[i] != '-')
            hash = (hash ^ (has_lower_case ? (uint8_t)text[i] : Py_TOLOWER(text[i]))) * FNV_PRIME;
    return hash_integer_id(hash);
}

/* Neither binary search branches on the value. Keys that count from 0 are their own index. */
INLINE uint64_t find_code(const Column *column, uint64_t key, uint64_t default_code) {
    if (key < (uint64_t)column->key_count && column->keys[key] == key) return column->key_codes[key];
    Py_ssize_t index = 0;
    for (Py_ssize_t count = column->key_count; count > 1; count -= count / 2)
        index += (column->keys[index + count / 2] <= key) * (count / 2);
    return column->keys[index] == key ? column->key_codes[index] : default_code;
}

INLINE uint64_t find_bucket(const Column *column, double value) {
    size_t index = 0;
    for (size_t count = column->edge_count; count > 1; count -= count / 2)
        index += -(size_t)(column->edges[index + count / 2] <= value) & count / 2;
    return index + (column->edges[index] <= value);
}

INLINE uint64_t convert_double(const Column *column, double value) {
    int is_in_range = column->low <= value && value <= column->high;
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    union { float value; uint32_t bits; } kept = {column->keeps_value ? value : 0};
    if (column->role == NUMBER) return is_in_range ? find_bucket(column, value) | (uint64_t)kept.bits << 32 : DEFERRED_CODE;
    if (column->role == TIME) return is_in_range ? bits : DEFERRED_CODE;
    if (!(fabs(value) < 0x1p53) || value != (int64_t)value) return DEFERRED_CODE;
    if (column->role == ID) return value >= 0 ? hash_integer_id(value) : DEFERRED_CODE;
    return is_in_range ? (uint64_t)(int64_t)value : find_code(column, (int64_t)value, DEFERRED_CODE);
}

INLINE uint64_t convert_integer(const Column *column, int64_t value) {
    if (column->role == CATEGORY && column->low <= value && value <= column->high) return value;
    return column->role == ID && value >= 0 ? hash_integer_id(value) : convert_double(column, value);
}

/* A match of -?[0-9]*(\.[0-9]+)? whose `digits` have wrapped if `digit_count` > MAX_DIGIT_COUNT. */
typedef struct {
    const char *start, *end;
    uint64_t whole, digits, scale;
    Py_ssize_t digit_count;
    int has_leading_zero;
} Decimal;

/* The text must be followed by a character that ends a number, such as the NUL of a bytes object. */
INLINE Decimal parse_decimal(const char *start, int decimal_mark) {
    Decimal number = {.start = start, .scale = 1};
    const char *first = start + (*start == '-'), *cursor = first;
    while (is_digit(*cursor)) number.digits = number.digits * 10 + (*cursor++ - '0');
    number.whole = number.digits;
    number.digit_count = cursor - first;
    number.has_leading_zero = (*first == '0') & (number.digit_count > 1);
    if ((uint8_t)*cursor == decimal_mark && cursor > first && is_digit(cursor[1]))
        for (cursor++; is_digit(*cursor); number.scale *= 10, number.digit_count++)
            number.digits = number.digits * 10 + (*cursor++ - '0');
    number.end = cursor;
    return number;
}

static uint64_t convert_long_decimal(const Column *column, Decimal number) {
    if (number.digit_count <= MAX_DIGIT_COUNT && *number.start != '-') {
        if (number.scale == 1 && number.digits <= INT64_MAX) return convert_integer(column, number.digits);
        /* Correctly rounded: no fraction of 9 digits is within the quotient's error of a tie. */
        if (column->role == TIME && number.scale <= 1000000000)
            return convert_double(column, number.whole + (double)(number.digits % number.scale) / number.scale);
    }
    if (column->role != NUMBER || number.digit_count > MAX_NUMBER_LENGTH) return DEFERRED_CODE;
    char *end;
    double value = PyOS_string_to_double(number.start, &end, NULL);
    return end == number.end ? convert_double(column, value) : DEFERRED_CODE;
}

/* `digits` has at most 53 bits. Both operands are exact, so the quotient is correctly rounded. */
INLINE uint64_t convert_fraction(const Column *column, int64_t digits, int64_t scale) {
    if (scale == 1) return convert_integer(column, digits);
    if (scale == 1000 && column->role == ID) return DEFERRED_CODE; /* Perhaps thousands. */
    return convert_double(column, (double)digits / scale);
}

INLINE uint64_t convert_decimal(const Column *column, Decimal number) {
    if (number.has_leading_zero && column->reads_leading_zeros) return DEFERRED_CODE;
    if (number.digit_count > MAX_DIGIT_COUNT || number.digits >> 53) return convert_long_decimal(column, number);
    return convert_fraction(column, *number.start == '-' ? -number.digits : number.digits, number.scale);
}

INLINE int parse_two_digits(const char *text, int limit) {
    int value = (text[0] - '0') * 10 + text[1] - '0';
    return is_digit(text[0]) && is_digit(text[1]) && value <= limit ? value : -1;
}

/* 20YY-MM-DDTHH:MM:SS, a fraction that is cut to microseconds, and Z, UTC, +HH, +HHMM or +HH:MM. */
static uint64_t convert_timestamp(const Column *column, const char *text, Py_ssize_t length) {
    static const int DAYS_BEFORE_MONTH[] = {0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365};
    if (length < 20 || memcmp(text, "20", 2) || text[4] != '-' || text[7] != '-' ||
        (text[10] != 'T' && text[10] != ' ') || text[13] != ':' || text[16] != ':')
        return DEFERRED_CODE;
    int year = parse_two_digits(text + 2, 99), month = parse_two_digits(text + 5, 12) - 1;
    int day = parse_two_digits(text + 8, 31) - 1, hour = parse_two_digits(text + 11, 23);
    int minute = parse_two_digits(text + 14, 59), second = parse_two_digits(text + 17, 59);
    const char *cursor = text + 19, *end = text + length;
    int microsecond = 0, zone_hour = 0, zone_minute = 0, is_leap_year = year % 4 == 0;
    if (*cursor == '.' && is_digit(cursor[1]))
        for (int scale = 100000; is_digit(*++cursor); scale /= 10) microsecond += (*cursor - '0') * scale;
    cursor += *cursor == ' ';
    Py_ssize_t zone_length = end - cursor;
    if ((*cursor == '+' || *cursor == '-') && (zone_length == 3 || zone_length == 5 || (zone_length == 6 && cursor[3] == ':')))
        zone_hour = parse_two_digits(cursor + 1, 23), zone_minute = zone_length > 3 ? parse_two_digits(end - 2, 59) : 0;
    else if (!(zone_length == 1 && *cursor == 'Z') && !(zone_length == 3 && !memcmp(cursor, "UTC", 3)))
        return DEFERRED_CODE;
    if ((year | month | day | hour | minute | second | zone_hour | zone_minute) < 0) return DEFERRED_CODE;
    day += DAYS_BEFORE_MONTH[month];
    if (day >= DAYS_BEFORE_MONTH[month + 1] + (is_leap_year && month == 1)) return DEFERRED_CODE;
    int64_t days = 10957 + 365 * year + (year + 3) / 4 + day + (is_leap_year && month > 1);
    int64_t minutes = (days * 24 + hour) * 60 + minute - (*cursor == '-' ? -1 : 1) * (zone_hour * 60 + zone_minute);
    return convert_double(column, ((minutes * 60 + second) * 1000000 + microsecond) / 1e6);
}

/* Whether normalization would change only the letter case, and find no number or formula. */
static int is_plain_text(const Column *column, const char *text, Py_ssize_t length) {
    if (!length || !Py_ISALNUM(*text) || text[length - 1] == ' ' || text[length - 1] == '.') return 0;
    int is_word = 0, is_integer = *text != '0', may_be_padded_uuid = length == 36 && *text == '0';
    for (Py_ssize_t i = 0; i < length; i++) {
        if (text[i] < ' ' || text[i] > '~' || (text[i] == ' ' && text[i + 1] == ' ')) return 0;
        is_word |= (Py_ISALPHA(text[i]) && Py_TOLOWER(text[i]) != 'e') | (column->role == ID && text[i] == '-' && !may_be_padded_uuid);
        is_integer &= is_digit(text[i]);
    }
    return is_word || (column->role == ID && is_integer && length > MAX_DIGIT_COUNT);
}

static uint64_t convert_word(const Column *column, const char *text, Py_ssize_t length) {
    if (length > MAX_TEXT_LENGTH) return DEFERRED_CODE;
    if (column->role == TIME && length) return convert_timestamp(column, text, length);
    int is_plain = !column->is_closed && is_plain_text(column, text, length);
    if (is_plain && column->role == ID && length > MAX_RESERVED_WORD_LENGTH) return hash_text_id(text, length);
    uint64_t hash = hash_text(text, length);
    return find_code(column, hash, !is_plain ? DEFERRED_CODE : column->role == ID ? hash_text_id(text, length) : hash);
}

/* Subsets of what features/spelling.py accepts, in UTF-8. */
static const char *const CURRENCIES[] = {"$", "€", "£", "¥", "USD", "EUR", "GBP", "CHF", "CAD", "AUD", NULL};
static const char *const SPACES[] = {" ", "\u00a0", "\u202f", NULL};

static int skip_token(const char **cursor, const char *end, const char *const *tokens) {
    for (; *tokens; tokens++) {
        const char *token = *tokens, *text = *cursor;
        while (*token && text < end && *text == *token) text++, token++;
        if (!*token) return *cursor = text, 1;
    }
    return 0;
}

/* A number with a currency before or after it, with groups of thousands, or with an unknown (-1)
 * `decimal_mark`. Spellings that can have two readings, such as 1,234, are deferred. */
static uint64_t convert_formatted_number(const Column *column, const char *text, Py_ssize_t length, int decimal_mark) {
    if (length > MAX_NUMBER_LENGTH) return DEFERRED_CODE;
    const char *end = text + length;
    int mark = decimal_mark, is_grouped = 0;
    for (const char *cursor = text; decimal_mark < 0 && cursor < end; cursor++)
        if (*cursor == '.' || *cursor == ',') mark = *cursor;
    char plain_text[MAX_NUMBER_LENGTH + 1] = {0}, *output = plain_text;
    if (*text == '-') *output++ = *text++;
    int has_prefix = !is_digit(*text);
    if (has_prefix && !skip_token(&text, end, CURRENCIES)) return DEFERRED_CODE;
    for (skip_token(&text, end, SPACES);; is_grouped = 1) {
        int digit_count = 0;
        for (; is_digit(*text); digit_count++) *output++ = *text++;
        if (!digit_count || (is_grouped && digit_count != 3)) return DEFERRED_CODE;
        const char *next_group = text;
        if (text < end && (*text == '\'' || *text == (mark == ',' ? '.' : ','))) next_group++;
        else skip_token(&next_group, end, SPACES);
        if (digit_count > 3 || !is_digit(*next_group)) break;
        text = next_group;
    }
    if (text < end && (uint8_t)*text == mark)
        for (*output++ = '.'; is_digit(*++text);) *output++ = *text;
    if (text < end && !has_prefix) skip_token(&text, end, SPACES), skip_token(&text, end, CURRENCIES);
    Decimal number = parse_decimal(plain_text, '.');
    int may_be_ambiguous = (is_grouped && number.scale == 1) || (decimal_mark < 0 && number.scale == 1000);
    return text == end && number.end == output && !may_be_ambiguous ? convert_decimal(column, number) : DEFERRED_CODE;
}

INLINE uint64_t convert_text(const Column *column, const char *text, Py_ssize_t length, int decimal_mark) {
    /* A comma after the text is a delimiter, so the digits of the next cell are no fraction. */
    Decimal number = parse_decimal(text, text[length] == decimal_mark ? -1 : decimal_mark);
    uint64_t code = number.digit_count && number.end == text + length ? convert_decimal(column, number) : DEFERRED_CODE;
    return code == DEFERRED_CODE ? convert_word(column, text, length) : code;
}

/* Not for convert_columns: the importer sends a cell that it converts unchanged, as JSON. */
INLINE uint64_t convert_body_text(const Column *column, const char *text, Py_ssize_t length, int decimal_mark) {
    uint64_t code = convert_text(column, text, length, decimal_mark);
    return code == DEFERRED_CODE && column->role == NUMBER ? convert_formatted_number(column, text, length, decimal_mark) : code;
}

enum { MAX_USED_COLUMN_COUNT = 1024, CALLBACK_COST_BYTES = 1536, CALLBACK_COST_PER_BYTE = 32 };

/* What one call converts. It ends once it has read `step_bytes`, which each callback reduces. */
typedef struct {
    Py_ssize_t column_count, capacity, step_bytes;
    uint64_t *codes; /* `capacity` rows per column. */
    PyObject *convert_deferred;
    const Column *columns[MAX_USED_COLUMN_COUNT];
} Conversion;

/* Functions that return an int return 0 with an exception set on failure. */
static int load_conversion(Conversion *conversion, PyObject *columns, const Py_buffer *codes) {
    conversion->column_count = PyTuple_GET_SIZE(columns);
    if (conversion->column_count < 1 || conversion->column_count > MAX_USED_COLUMN_COUNT) return PyErr_BadArgument();
    for (Py_ssize_t i = 0; i < conversion->column_count; i++)
        if (!(conversion->columns[i] = PyCapsule_GetPointer(PyTuple_GET_ITEM(columns, i), "column"))) return 0;
    conversion->codes = codes->buf;
    conversion->capacity = COUNT(*codes, uint64_t) / conversion->column_count;
    return 1;
}

INLINE int store_code(Conversion *conversion, Py_ssize_t row, Py_ssize_t column_index, uint64_t code) {
    conversion->codes[column_index * conversion->capacity + row] = code;
    return code != DEFERRED_CODE;
}

/* Stores the code that Python computes for `value`, whose reference it steals. */
static int store_deferred(Conversion *conversion, Py_ssize_t row, Py_ssize_t column_index, PyObject *value) {
    conversion->step_bytes -= CALLBACK_COST_BYTES + (value && PyBytes_Check(value) ? CALLBACK_COST_PER_BYTE * Py_SIZE(value) : 0);
    PyObject *code = PyObject_CallFunction(conversion->convert_deferred, "nnN", row, column_index, value);
    if (!code) return 0;
    store_code(conversion, row, column_index, PyLong_AsUnsignedLongLongMask(code));
    Py_DECREF(code);
    return !PyErr_Occurred();
}

/* MAX_COLUMN_COUNT is also in features/limits.py. */
enum { MAX_COLUMN_COUNT = 1000, MAX_ROW_BYTES = 1 << 20, MAX_JSON_DEPTH = 32 };

static const char *raise_limit_error(const char *format, int limit) {
    PyErr_Format(PyExc_OverflowError, format, limit);
    return NULL;
}
