/* Locates the cells of regular CSV lines without creating a string per cell. If any line is
 * irregular, the caller parses all of them with the csv module, which is also this code's twin. */
#pragma once
#include "native.h"

enum { MAY_BE_MARK = 1, ENDS_QUOTED_CELL = 2, ENDS_CELL = 4 };
enum { MAX_LINE_LENGTH = 65536 };

/* Return the start of the next line, or NULL unless this one has `width` cells, over
 * `min_number_count` of which start with a digit, and quotation marks only around whole cells. */
static const uint8_t *split_line(const uint8_t *text, const uint8_t *line, const uint8_t *classes,
                                 int delimiter, Py_ssize_t width, Py_ssize_t min_number_count,
                                 uint32_t *span, Py_ssize_t span_stride, uint8_t *marks) {
    const uint8_t *cursor = line;
    Py_ssize_t number_count = 0;
    for (Py_ssize_t column = 0; column < width; column++, span += span_stride) {
        if (column > 0 && *cursor++ != delimiter) return NULL;
        while (*cursor == ' ') cursor++;
        int is_quoted = *cursor == '"';
        const uint8_t *cell = cursor += is_quoted;
        uint8_t seen_classes = 0, end_class = is_quoted ? ENDS_QUOTED_CELL : ENDS_CELL;
        while (!(classes[*cursor] & end_class)) seen_classes |= classes[*cursor++];
        marks[column] |= seen_classes & MAY_BE_MARK;
        number_count += (uint8_t)(*cell - '0') < 10;
        span[0] = cell - text;
        span[1] = cursor - cell;
        if (is_quoted && *cursor++ != '"') return NULL;
    }
    if (number_count <= min_number_count || cursor - line > MAX_LINE_LENGTH) return NULL;
    if (*cursor == '\r') return cursor + 1 + (cursor[1] == '\n');
    return *cursor == '\n' ? cursor + 1 : NULL;
}

static PyObject *split_lines(PyObject *self, PyObject *args) {
    PyObject *bytes; /* Its terminating NUL ends every loop. */
    int delimiter;
    Py_ssize_t min_number_count;
    BUFFER(spans); BUFFER(marks);
    if (!PyArg_ParseTuple(args, "SCnw*w*", &bytes, &delimiter, &min_number_count, &spans, &marks))
        return NULL;
    REQUIRE(marks.len > 0 && 0 < delimiter && delimiter < 128 && Py_SIZE(bytes) < UINT32_MAX);
    Py_ssize_t line_count = COUNT(spans, uint32_t) / 2 / marks.len;
    uint8_t classes[256] = {['.'] = MAY_BE_MARK, [','] = MAY_BE_MARK};
    memset(classes + 128, MAY_BE_MARK, 128); /* NFKC maps other characters to a point or comma. */
    classes['\0'] = classes['\r'] = classes['\n'] = classes['"'] = ENDS_CELL | ENDS_QUOTED_CELL;
    classes[delimiter] |= ENDS_CELL;
    const uint8_t *text = (const uint8_t *)PyBytes_AS_STRING(bytes), *line = text;
    for (Py_ssize_t i = 0; line && i < line_count; i++)
        line = split_line(text, line, classes, delimiter, marks.len, min_number_count,
                          (uint32_t *)spans.buf + 2 * i, 2 * line_count, marks.buf);
    return PyBool_FromLong(line == text + Py_SIZE(bytes));
}
