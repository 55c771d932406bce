/* Finds where a JSON container can be split, so that msgspec parses it in short steps. The same
 * pass finds duplicate keys, which msgspec accepts silently. It validates nothing else. */
#pragma once
#include "native.h"

enum { OK, DUPLICATE_KEY, TOO_MANY_KEYS, TOO_DEEP, TOO_LONG };
enum { SLOT_COUNT = 2048 };
/* A comma matters only at the top level. Skipping the others saves a misprediction per value. */
enum { TOP_LEVEL = 1, ANY_LEVEL = 2 };
static const char CHARACTER_LEVELS[256] = {
    [','] = TOP_LEVEL, ['"'] = ANY_LEVEL, [':'] = ANY_LEVEL, ['['] = ANY_LEVEL,
    [']'] = ANY_LEVEL, ['{'] = ANY_LEVEL, ['}'] = ANY_LEVEL};

/* Return the closing quote of the string that opens at `quote`, or `end`. */
static inline const uint8_t *find_string_end(const uint8_t *quote, const uint8_t *end) {
    while ((quote = memchr(quote + 1, '"', end - quote - 1))) {
        const uint8_t *escapes = quote;
        while (escapes[-1] == '\\') escapes--;
        if ((quote - escapes) % 2 == 0) return quote;
    }
    return end;
}

/* Add the quoted key at `offset` to an open-addressing set; return 0 if it is already there. An
 * entry at or before `object_offset` belongs to an earlier object, so the set is never cleared. */
static inline int insert_key(uint32_t *slots, const uint8_t *text, uint32_t object_offset,
                             uint32_t offset, size_t length) {
    const uint8_t *key = text + offset;
    uint32_t hash = length | key[1] << 8 | key[length / 2] << 16 | (uint32_t)key[length - 2] << 24;
    uint32_t slot = (hash * 0x9E3779B1 >> 21) % SLOT_COUNT;
    for (; slots[slot] > object_offset; slot = (slot + 1) % SLOT_COUNT)
        if (!memcmp(text + slots[slot], key, length)) return 0;
    slots[slot] = offset;
    return 1;
}

static PyObject *scan_members(PyObject *self, PyObject *args) {
    BUFFER(body);
    Py_ssize_t start, min_length, max_length, key_depth, max_depth, max_key_count;
    if (!PyArg_ParseTuple(args, "y*nnnnnn", &body, &start, &min_length, &max_length, &key_depth,
                          &max_depth, &max_key_count))
        return NULL;
    REQUIRE(0 <= start && start <= body.len && body.len < UINT32_MAX && max_length >= 0);
    REQUIRE(max_key_count < SLOT_COUNT);
    const uint8_t *text = body.buf, *cursor = text + start, *key = NULL, *key_end = NULL;
    const uint8_t *end = cursor + Py_MIN(max_length, body.len - start);
    uint32_t slots[SLOT_COUNT] = {0}, object_offset = 0;
    Py_ssize_t depth = 0, key_count = 0, comma_count = 0;
    int status = OK;
    for (; cursor < end; cursor++) {
        char min_level = depth ? ANY_LEVEL : TOP_LEVEL;
        while (cursor < end && CHARACTER_LEVELS[*cursor] < min_level) cursor++;
        if (cursor == end) break;
        if (*cursor == ',') {
            if (cursor - text - start >= min_length) break;
            comma_count++;
        } else if (*cursor == '"') {
            key = cursor;
            cursor = key_end = find_string_end(cursor, end);
            if (cursor == end) break;
        } else if (*cursor == ':') {
            if (depth != key_depth || !key) continue;
            if (++key_count > max_key_count) status = TOO_MANY_KEYS;
            else if (!insert_key(slots, text, object_offset, key - text, key_end - key + 1))
                status = DUPLICATE_KEY, cursor = key;
            if (status) break;
            key = NULL;
        } else if (*cursor == '[' || *cursor == '{') {
            if (++depth == key_depth) object_offset = cursor - text, key_count = 0;
            if (depth > max_depth) status = TOO_DEEP;
            if (status) break;
        } else if (depth-- == 0) {
            break;
        }
    }
    if (cursor == end && end < text + body.len) status = TOO_LONG;
    return Py_BuildValue("inn", status, cursor - text, comma_count);
}
