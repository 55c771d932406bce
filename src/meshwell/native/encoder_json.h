/* JSON bodies to codes, without a Python object per value. The grammar is that of Python's json
 * module, which has NaN and Infinity. No rule accepts a NUL, so the one that ends a bytes object
 * stops every loop. A function returns the position after what it read, or NULL with an exception. */
#include "encoder_numbers.h"

enum { REQUIRED_VALUE = 1, REQUIRED_FEATURE = 2 };
enum { UNUSED_COLUMN = -1, BETWEEN_COLUMNS = -2 };

typedef struct {
    const char *body, *end, *step_start;
    Py_ssize_t row, column_index, key_count;
    int64_t *value_counts; /* Per column, the rows up to its latest value, or -1. */
    const char *required_flags; /* One per column. */
    PyObject *find_column, *check_row;
    Conversion conversion;
} JsonScan;

static const char *raise_syntax_error(const JsonScan *scan, const char *cursor, const char *reason) {
    PyErr_Format(PyExc_ValueError, "malformed JSON at byte %zd: %s", cursor - scan->body, reason);
    return NULL;
}

INLINE const char *skip_space(const char *cursor) {
    while (*cursor <= ' ' && (*cursor == ' ' || *cursor == '\n' || *cursor == '\r' || *cursor == '\t')) cursor++;
    return cursor;
}

INLINE const char *skip_string(const JsonScan *scan, const char *cursor, int *has_escape) {
    if (*cursor != '"') return raise_syntax_error(scan, cursor, "expected a string");
    while (*++cursor != '"') {
        if ((uint8_t)*cursor < ' ') return raise_syntax_error(scan, cursor, "unterminated string");
        if (*cursor != '\\') continue;
        *has_escape = 1;
        if (!memchr("\"\\/bfnrtu", *++cursor, 9)) return raise_syntax_error(scan, cursor, "invalid escape");
        for (int i = 1; *cursor == 'u' && i <= 4; i++)
            if (!Py_ISXDIGIT(cursor[i])) return raise_syntax_error(scan, cursor, "invalid escape");
    }
    return cursor + 1;
}

INLINE const char *skip_colon(const JsonScan *scan, const char *cursor) {
    cursor = skip_space(cursor);
    return *cursor == ':' ? skip_space(cursor + 1) : raise_syntax_error(scan, cursor, "expected ':'");
}

static const char *skip_scalar(const JsonScan *scan, const char *cursor) {
    static const char *const LITERALS[] = {"null", "true", "false", "NaN", "Infinity", "-Infinity"};
    int has_escape;
    if (*cursor == '"') return skip_string(scan, cursor, &has_escape);
    Decimal number = parse_decimal(cursor, '.');
    if (number.digit_count && !number.has_leading_zero) {
        if ((*number.end | 0x20) != 'e') return number.end;
        cursor = number.end + 1 + (number.end[1] == '+' || number.end[1] == '-');
        return is_digit(*cursor) ? parse_decimal(cursor, -1).end : number.end;
    }
    for (size_t i = 0; i < Py_ARRAY_LENGTH(LITERALS); i++)
        if (!strncmp(cursor, LITERALS[i], strlen(LITERALS[i]))) return cursor + strlen(LITERALS[i]);
    return raise_syntax_error(scan, cursor, "expected a value");
}

INLINE const char *check_length(const char *start, const char *end) {
    return end && end - start > MAX_ROW_BYTES ? raise_limit_error("a row or value longer than %d bytes", MAX_ROW_BYTES) : end;
}

/* `start` is the start of the outermost value. */
static const char *skip_value(const JsonScan *scan, const char *start, const char *cursor, int depth) {
    if (*cursor != '[' && *cursor != '{') return skip_scalar(scan, cursor);
    if (depth == MAX_JSON_DEPTH) return raise_limit_error("JSON nested deeper than %d levels", MAX_JSON_DEPTH);
    char bracket = *cursor == '[' ? ']' : '}';
    if (*skip_space(cursor + 1) == bracket) return skip_space(cursor + 1) + 1;
    do {
        int has_escape;
        cursor = skip_space(cursor + 1);
        if (bracket == '}' && !((cursor = skip_string(scan, cursor, &has_escape)) && (cursor = skip_colon(scan, cursor))))
            return NULL;
        if (!(cursor = check_length(start, skip_value(scan, start, cursor, depth + 1)))) return NULL;
    } while (*(cursor = skip_space(cursor)) == ',');
    return *cursor == bracket ? cursor + 1 : raise_syntax_error(scan, cursor, "expected ',' or a closing bracket");
}

static const char *read_other_value(JsonScan *scan, Py_ssize_t row, Py_ssize_t index, const char *start) {
    int has_escape = 0;
    const char *end = *start == '"' ? skip_string(scan, start, &has_escape) : skip_value(scan, start, start, 1);
    if (!(end = check_length(start, end)) || index == UNUSED_COLUMN) return end;
    const Column *column = scan->conversion.columns[index];
    uint64_t code = DEFERRED_CODE;
    if (*start == '"' && !has_escape) code = convert_body_text(column, start + 1, end - start - 2, '.');
    if (*start == 't' || *start == 'f') code = convert_word(column, start, end - start);
    if (*start == 'n') code = convert_word(column, "", 0);
    if (store_code(&scan->conversion, row, index, code)) return end;
    return store_deferred(&scan->conversion, row, index, PyBytes_FromStringAndSize(start, end - start)) ? end : NULL;
}

INLINE const char *read_value(JsonScan *scan, Py_ssize_t row, Py_ssize_t index, const char *start) {
    Decimal number = parse_decimal(start, '.');
    if (number.digit_count && !number.has_leading_zero && (*number.end | 0x20) != 'e' && index != UNUSED_COLUMN &&
        store_code(&scan->conversion, row, index, convert_decimal(scan->conversion.columns[index], number)))
        return number.end;
    return read_other_value(scan, row, index, start);
}

INLINE int has_name(const Column *column, const char *name, Py_ssize_t length) {
    return column->name_length == length && !memcmp(column->name, name, length);
}

/* Reads `"name":` and sets `index`, whose previous value is the first guess. */
INLINE const char *read_key(JsonScan *scan, const char *start, Py_ssize_t *index, int is_column) {
    Conversion *conversion = &scan->conversion;
    if (*index >= 0 && *start == '"') {
        const Column *guess = conversion->columns[*index];
        if (!strncmp(start + 1, guess->name, guess->name_length) && start[1 + guess->name_length] == '"')
            return skip_colon(scan, start + guess->name_length + 2);
    }
    int has_escape = 0;
    const char *end = check_length(start, skip_string(scan, start, &has_escape));
    if (!end) return NULL;
    *index = conversion->column_count - 1;
    while (*index != UNUSED_COLUMN && !has_name(conversion->columns[*index], start + 1, end - start - 2)) --*index;
    if (has_escape || (is_column && *index == UNUSED_COLUMN)) { /* `find_column` may refuse an unused column. */
        PyObject *result = PyObject_CallFunction(scan->find_column, "y#", start, end - start);
        if (!result) return NULL;
        *index = Py_MAX(UNUSED_COLUMN, Py_MIN(PyLong_AsSsize_t(result), conversion->column_count - 1));
        Py_DECREF(result);
        conversion->step_bytes -= CALLBACK_COST_BYTES;
    }
    return skip_colon(scan, end);
}

INLINE int is_step_complete(const JsonScan *scan, const char *cursor, Py_ssize_t row) {
    return row >= scan->conversion.capacity || cursor - scan->step_start > scan->conversion.step_bytes;
}

/* `key_indexes` has the column index of each key of the previous row. */
static const char *read_row(JsonScan *scan, const char *start, Py_ssize_t *key_indexes) {
    Conversion *conversion = &scan->conversion;
    Py_ssize_t row = scan->row++;
    if (*start != '{') {
        if (skip_value(scan, start, start, 0)) PyErr_Format(PyExc_ValueError, "row %zd must be a JSON object", row + 1);
        return NULL;
    }
    const char *cursor = *skip_space(start + 1) == '}' ? skip_space(start + 1) : start;
    int checked_flags = REQUIRED_VALUE;
    for (int key_count = 0; cursor == start || *cursor == ','; cursor = skip_space(cursor)) {
        if (key_count == MAX_COLUMN_COUNT) return raise_limit_error("more than %d columns", MAX_COLUMN_COUNT);
        if (key_count == scan->key_count) key_indexes[scan->key_count++] = UNUSED_COLUMN;
        if (!(cursor = read_key(scan, skip_space(cursor + 1), &key_indexes[key_count], 0))) return NULL;
        Py_ssize_t index = key_indexes[key_count++];
        if (index != UNUSED_COLUMN) {
            if (scan->value_counts[index] > row) {
                PyErr_Format(PyExc_ValueError, "row %zd: column '%s' appears twice", row + 1, conversion->columns[index]->name);
                return NULL;
            }
            scan->value_counts[index] = row + 1;
        } else {
            checked_flags |= REQUIRED_FEATURE; /* This key may be its misspelling. */
        }
        if (!(cursor = check_length(start, read_value(scan, row, index, cursor)))) return NULL;
    }
    if (*cursor != '}') return raise_syntax_error(scan, cursor, "expected ',' or '}'");
    int lacks_required_key = 0;
    for (Py_ssize_t i = 0; i < conversion->column_count; i++)
        lacks_required_key |= (scan->required_flags[i] & checked_flags) && scan->value_counts[i] <= row;
    if (lacks_required_key) {
        PyObject *result = PyObject_CallFunction(scan->check_row, "ny#", row, start, cursor + 1 - start);
        if (!result) return NULL;
        Py_DECREF(result);
        conversion->step_bytes -= CALLBACK_COST_BYTES + CALLBACK_COST_PER_BYTE * (cursor - start);
    }
    for (Py_ssize_t i = 0; i < conversion->column_count; i++)
        if (scan->value_counts[i] <= row && !store_code(conversion, row, i, convert_word(conversion->columns[i], "", 0)) &&
            !store_deferred(conversion, row, i, PyBytes_FromString("")))
            return NULL;
    return cursor + 1;
}

/* These three start at an opening bracket or a comma. They stop at a comma if the step is complete,
 * and otherwise at the closing bracket. */
static const char *read_rows(JsonScan *scan, const char *cursor) {
    Py_ssize_t key_indexes[MAX_COLUMN_COUNT];
    scan->key_count = 0;
    if (*cursor == '[' && *skip_space(cursor + 1) == ']') return skip_space(cursor + 1);
    do {
        if (!(cursor = read_row(scan, skip_space(cursor + 1), key_indexes))) return NULL;
    } while (*(cursor = skip_space(cursor)) == ',' && !is_step_complete(scan, cursor, scan->row));
    return *cursor == ',' || *cursor == ']' ? cursor : raise_syntax_error(scan, cursor, "expected ',' or ']'");
}

static const char *read_column(JsonScan *scan, const char *cursor) {
    Conversion *conversion = &scan->conversion;
    Py_ssize_t row = scan->row, index = scan->column_index, block_index = 0;
    NumberBlock block;
    block.count = 0;
    if (*cursor == '[' && *skip_space(cursor + 1) == ']') return skip_space(cursor + 1);
    do {
        while (block_index < block.count && block.separators[block_index] < cursor) block_index++;
        if (block_index == block.count && is_digit(cursor[1 + (cursor[1] == ' ')]) && cursor - scan->body >= WORD_BYTES) {
            parse_block(&block, cursor, scan->end), block_index = 0;
            if (index != UNUSED_COLUMN) convert_block(&block, conversion->columns[index]);
        }
        /* Takes the block's values up to one that has no code. `read_value` takes the next, in any case. */
        Py_ssize_t count = 0, max_count = Py_MIN(block.count - block_index, conversion->capacity - 1 - row);
        if (index == UNUSED_COLUMN) {
            while (count < max_count && block.scales[block_index + count]) count++;
        } else {
            uint64_t *codes = conversion->codes + index * conversion->capacity + row;
            while (count < max_count && (codes[count] = block.codes[block_index + count]) != DEFERRED_CODE) count++;
        }
        if (count) row += count, cursor = block.separators[block_index += count];
        if (!(cursor = read_value(scan, row++, index, skip_space(cursor + 1)))) return NULL;
    } while (*(cursor = skip_space(cursor)) == ',' && !is_step_complete(scan, cursor, row));
    scan->row = row;
    return *cursor == ',' || *cursor == ']' ? cursor : raise_syntax_error(scan, cursor, "expected ',' or ']'");
}

static const char *read_columns(JsonScan *scan, const char *cursor) {
    if (*cursor == '{' && *skip_space(cursor + 1) == '}') return skip_space(cursor + 1);
    do {
        int is_array = 1;
        if (scan->column_index == BETWEEN_COLUMNS) {
            if (scan->key_count++ == MAX_COLUMN_COUNT) return raise_limit_error("more than %d columns", MAX_COLUMN_COUNT);
            if (!(cursor = read_key(scan, skip_space(cursor + 1), &scan->column_index, 1))) return NULL;
            is_array = *cursor == '[';
            if (scan->column_index != UNUSED_COLUMN && (!is_array || scan->value_counts[scan->column_index] >= 0)) {
                PyErr_Format(PyExc_ValueError, "column '%s' %s", scan->conversion.columns[scan->column_index]->name,
                             is_array ? "appears twice" : "must be an array of values; put a single row in an array");
                return NULL;
            }
        }
        if (!(cursor = is_array ? read_column(scan, cursor) : read_other_value(scan, 0, UNUSED_COLUMN, cursor))) return NULL;
        if (is_array && *cursor == ',') return cursor;
        if (scan->column_index != UNUSED_COLUMN) scan->value_counts[scan->column_index] = scan->row;
        scan->column_index = BETWEEN_COLUMNS, scan->row = 0;
        cursor = skip_space(cursor + is_array);
    } while (*cursor == ',' && !is_step_complete(scan, cursor, 0));
    return *cursor == ',' || *cursor == '}' ? cursor : raise_syntax_error(scan, cursor, "expected ',' or '}'");
}

static PyObject *scan_json(PyObject *self, PyObject *args) {
    PyObject *columns, *body;
    BUFFER(codes); BUFFER(value_counts);
    JsonScan scan;
    Py_ssize_t offset, flag_count;
    int has_rows;
    if (!PyArg_ParseTuple(args, "O!w*OnSpOy#Ow*(nnnn)", &PyTuple_Type, &columns, &codes, &scan.conversion.convert_deferred,
                          &scan.conversion.step_bytes, &body, &has_rows, &scan.find_column, &scan.required_flags, &flag_count,
                          &scan.check_row, &value_counts, &offset, &scan.row, &scan.column_index, &scan.key_count) ||
        !load_conversion(&scan.conversion, columns, &codes))
        return NULL;
    REQUIRE(0 <= offset && offset < PyBytes_GET_SIZE(body) && 0 <= scan.row && scan.row < scan.conversion.capacity);
    REQUIRE(COUNT(value_counts, int64_t) == scan.conversion.column_count && flag_count == scan.conversion.column_count);
    REQUIRE(BETWEEN_COLUMNS <= scan.column_index && scan.column_index < scan.conversion.column_count);
    scan.body = PyBytes_AS_STRING(body), scan.step_start = scan.body + offset, scan.value_counts = value_counts.buf;
    scan.end = scan.body + PyBytes_GET_SIZE(body);
    if (*scan.step_start != ',') scan.column_index = BETWEEN_COLUMNS;
    const char *cursor = (has_rows ? read_rows : read_columns)(&scan, scan.step_start);
    if (cursor && *cursor != ',' && (cursor = skip_space(cursor + 1)) != scan.end)
        cursor = raise_syntax_error(&scan, cursor, "data after the document");
    if (!cursor) return NULL;
    Py_ssize_t row_count = has_rows ? scan.row : scan.value_counts[0];
    for (Py_ssize_t i = 0; i < scan.conversion.column_count; i++)
        if (scan.value_counts[i] != row_count) row_count = -1;
    return Py_BuildValue("(nnnn)n", cursor - scan.body, scan.row, scan.column_index, scan.key_count, row_count);
}
