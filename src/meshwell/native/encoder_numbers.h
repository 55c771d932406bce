/* Numbers between commas, a block of text at a time. No loop branches on a number's length, so the
 * compiler vectorizes them. A number is plain if it has no sign, exponent or leading zero, at most
 * 15 characters, and at most 7 digits after its point. One space may precede it. */
#pragma once
#include "encoder_values.h"
#include <endian.h>

enum { GROUP_BYTES = 64, BLOCK_BYTES = 8 * GROUP_BYTES, WORD_BYTES = 8, MAX_PLAIN_LENGTH = 15, MAX_COUNTED_EDGES = 32 };
#define EACH_BYTE(value) (0x0101010101010101ULL * (value))

/* Value i is between `separators[i]` and `separators[i + 1]`. It is `digits[i] / scales[i]`, or not
 * plain if `scales[i]` is 0. */
typedef struct {
    Py_ssize_t count;
    const char *separators[BLOCK_BYTES + 1];
    uint64_t digits[BLOCK_BYTES], scales[BLOCK_BYTES], codes[BLOCK_BYTES];
} NumberBlock;

/* The first character is the lowest byte. */
INLINE uint64_t load_word(const char *text) {
    uint64_t word;
    memcpy(&word, text, sizeof word);
    return le64toh(word);
}

/* Bit i is set if `text[i]` is a comma. */
INLINE uint64_t find_commas(const char *text) {
    char is_comma[GROUP_BYTES];
    uint64_t bits = 0;
    for (int i = 0; i < GROUP_BYTES; i++) is_comma[i] = text[i] == ',';
    for (int i = 0; i < GROUP_BYTES; i += WORD_BYTES) bits |= load_word(is_comma + i) * 0x0102040810204080 >> 56 << i;
    return bits;
}

/* The next two take a word from which '0' was removed by XOR. This returns 1 in each byte over 9. */
INLINE uint64_t find_non_digits(uint64_t word) { return (word | (word + EACH_BYTE(0x76))) >> 7 & EACH_BYTE(1); }

INLINE uint64_t join_digits(uint64_t word) {
    word = (word * 10 + (word >> 8)) & 0x00FF00FF00FF00FF;
    word = (word * 100 + (word >> 16)) & 0x0000FFFF0000FFFF;
    return (word * 10000 + (word >> 32)) & 0xFFFFFFFF;
}

/* Takes the 8 bytes from the start of a value's text, and those up to its end. Returns the scale. */
INLINE uint64_t parse_words(uint64_t first, uint64_t last, uint64_t length, uint64_t *digits) {
    uint64_t has_space = (first & 0xFF) == ' ';
    uint64_t is_plain = length <= MAX_PLAIN_LENGTH;
    first = first >> 8 * has_space ^ EACH_BYTE('0'), length -= has_space;
    is_plain &= ((first & 0xFF) <= 9) & (((first & 0xFF) != 0) | ((first >> 8 & 0xFF) > 9));
    /* `low` has the last 8 characters and `high` those before, both padded with leading zeros. */
    uint64_t shift = -8 * length & 63, low = last ^ EACH_BYTE('0'), high = length > WORD_BYTES ? first << shift : 0;
    low = length > WORD_BYTES ? low : low >> shift << shift;
    uint64_t point = find_non_digits(low), before_point = point ? point - 1 : 0;
    low ^= point * ('.' ^ '0');
    is_plain &= !(find_non_digits(high) | (low & point * 0xFF) | (point & (point - 1)) | point >> 56);
    low = (low & before_point) << 8 | (low & ~before_point);
    *digits = join_digits(high) * (point ? 10000000 : 100000000) + join_digits(low);
    return -is_plain & (point ? join_digits(point) : 1);
}

/* Parses the values after the separator at `start`, up to about the next ']'. It reads from
 * `start - WORD_BYTES`, and nothing from `end` on. */
VECTORIZED static void parse_block(NumberBlock *restrict block, const char *start, const char *end) {
    Py_ssize_t size = Py_MIN(BLOCK_BYTES, end - start - WORD_BYTES - GROUP_BYTES), count = 0;
    const char *bracket = size > 0 ? memchr(start, ']', size) : NULL, *previous = block->separators[0] = start;
    for (const char *group = start + 1; group <= (bracket ?: start + size); group += GROUP_BYTES)
        for (uint64_t bits = find_commas(group); bits; bits &= bits - 1) {
            const char *comma = group + __builtin_ctzll(bits);
            block->digits[count] = load_word(previous + 1), block->scales[count] = load_word(comma - WORD_BYTES);
            block->separators[++count] = previous = comma;
        }
    for (Py_ssize_t i = 0; i < count; i++) {
        uint64_t length = block->separators[i + 1] - block->separators[i] - 1;
        block->scales[i] = parse_words(block->digits[i], block->scales[i], length, block->digits + i);
    }
    block->count = count;
}

/* Sets `codes[i]` to the result of `convert_fraction` for value i, or to DEFERRED_CODE if it is not
 * plain. Integer categories and numbers that are in the column's range need no call. */
VECTORIZED static void convert_block(NumberBlock *restrict block, const Column *restrict column) {
    Py_ssize_t count = block->count, deferred_count = 0;
    int is_category = column->role == CATEGORY, is_number = column->role == NUMBER && column->edge_count <= MAX_COUNTED_EDGES && !column->keeps_value;
    double values[BLOCK_BYTES], low = column->low, high = column->high;
    for (Py_ssize_t i = 0; i < count; i++) {
        int64_t digits = block->digits[i], scale = block->scales[i];
        values[i] = (double)digits / scale;
        int64_t has_code = (low <= values[i]) & (values[i] <= high) & ((is_category & (scale == 1)) | (is_number & (scale != 0)));
        block->codes[i] = has_code ? digits & -(uint64_t)is_category : DEFERRED_CODE;
        values[i] = has_code ? values[i] : NAN, deferred_count += !has_code;
    }
    for (Py_ssize_t edge = 0; is_number && edge < column->edge_count; edge++)
        for (Py_ssize_t i = 0; i < count; i++) block->codes[i] += column->edges[edge] <= values[i];
    for (Py_ssize_t i = 0; deferred_count && i < count; i++)
        if (block->codes[i] == DEFERRED_CODE && block->scales[i])
            block->codes[i] = convert_fraction(column, block->digits[i], block->scales[i]);
}
