/* Plain CSV lines are ASCII, separated by commas, and have one plain value per name in the header,
 * with quotation marks only around whole cells. csv_body.py handles all others. */
#pragma once
#include "csv_split.h"
#include "plain_body.h"

static inline int is_cell_end(char character) {
    return character == ',' || character == '\n' || character == '\r';
}

INLINE const char *parse_cell(const Parser *parser, const Column *column, const char *cursor,
                              uint64_t *code) {
    uint64_t value;
    int length = read_short_digits(cursor, parser->end, &value);
    if (length && is_cell_end(cursor[length]))
        return !column || convert_integer(column, value, code) ? cursor + length : NULL;
    int is_quoted = *cursor == '"';
    const char *cell = cursor += is_quoted;
    for (cursor += length; (signed char)*cursor >= ' ' && *cursor != '"'; cursor++)
        if (*cursor == ',' && !is_quoted) break;
    if (is_quoted && *cursor != '"') return NULL;
    if (column && !convert_text(&parser->rules, column, cell, cursor - cell, code)) return NULL;
    return cursor + is_quoted;
}

/* `column_indexes` has the encoder's index of each cell of a line, or -1. A line in which no cell
 * starts with a digit is not plain, because it could be blank or a repeated header. */
static const char *parse_lines(Parser *parser, const int16_t *column_indexes, Py_ssize_t width,
                               const char *cursor) {
    if (width > MAX_KEY_COUNT || cursor == parser->end) return NULL;
    for (parser->key_count = 0; parser->key_count < width; parser->key_count++)
        parser->keys[parser->key_count].column_index = column_indexes[parser->key_count];
    while (cursor < parser->end) {
        const char *line = cursor;
        Py_ssize_t row = parser->row_count++;
        if (row >= parser->max_row_count) return NULL;
        int has_number = 0;
        for (int i = 0; i < width; i++) {
            if (i > 0 && *cursor++ != ',') return NULL;
            int index = column_indexes[i];
            has_number |= is_digit(cursor[*cursor == '"']);
            cursor = index < 0 ? parse_cell(parser, NULL, cursor, NULL)
                               : parse_cell(parser, &parser->columns[index], cursor,
                                            &parser->codes[index * parser->max_row_count + row]);
            if (!cursor) return NULL;
        }
        if (!has_number || cursor - line > MAX_LINE_LENGTH) return NULL;
        cursor += *cursor == '\r';
        if (cursor < parser->end && *cursor++ != '\n') return NULL;
    }
    return cursor;
}
