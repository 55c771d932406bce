/* CSV bodies to codes, without a Python object per cell. The grammar is that of Python's csv module
 * with `strict` and `skipinitialspace`. */
#include "encoder_values.h"

typedef struct {
    const char *text;
    int length, has_doubled_quote;
} Cell;

typedef struct {
    int cell_count, number_count, has_line_break; /* A number is a cell that starts with a digit. */
    Cell cells[MAX_COLUMN_COUNT];
} Record;

/* Returns the start of the next record, or NULL with ValueError(offset) for misplaced quotes. */
static const char *split_record(PyObject *body, const char *start, int delimiter, Record *record) {
    const char *cursor = start, *body_end = PyBytes_AS_STRING(body) + PyBytes_GET_SIZE(body);
    const char *end = start + Py_MIN(body_end - start, MAX_ROW_BYTES);
    int cell_count = 0, number_count = 0;
    record->has_line_break = 0;
    do {
        if (cell_count == MAX_COLUMN_COUNT) return raise_limit_error("more than %d columns", MAX_COLUMN_COUNT);
        while (cursor < end && *cursor == ' ') cursor++;
        int is_quoted = cursor < end && *cursor == '"';
        Cell cell = {cursor += is_quoted};
        if (is_quoted) {
            for (; cursor < end && (*cursor != '"' || cursor[1] == '"'); cursor++) {
                record->has_line_break |= *cursor == '\n' || *cursor == '\r';
                if (*cursor == '"') cell.has_doubled_quote = 1, cursor++;
            }
        } else {
            while (cursor < end && *cursor != delimiter && *cursor != '\n' && *cursor != '\r') cursor++;
        }
        cell.length = cursor - cell.text;
        cursor += is_quoted;
        if (cursor >= end && end < body_end) return raise_limit_error("a row longer than %d bytes", MAX_ROW_BYTES);
        if (is_quoted && (cursor > end || (cursor < end && *cursor != delimiter && *cursor != '\n' && *cursor != '\r'))) {
            PyErr_Format(PyExc_ValueError, "%zd", start - PyBytes_AS_STRING(body));
            return NULL;
        }
        number_count += is_digit(*cell.text);
        record->cells[cell_count++] = cell;
    } while (cursor < end && *cursor++ == delimiter);
    record->cell_count = cell_count, record->number_count = number_count;
    return cursor + (cursor > start && cursor[-1] == '\r' && *cursor == '\n');
}

/* Whether the first value starts like a label of features/csv_layout.py. */
static int may_be_summary(const Record *record) {
    static const char PREFIXES[] = "tot sum sub gra ges cou ave tra trl eof num rec row pag dai bat rep ";
    const Cell *cell = record->cells;
    while (!cell->length && cell + 1 < record->cells + record->cell_count) cell++;
    const char *word = cell->text, *end = word + cell->length;
    while (word < end && !Py_ISALNUM(*word)) word++;
    if (end - word < 3 || is_digit(word[0]) || is_digit(word[2])) return 0;
    const char start[] = {Py_TOLOWER(word[0]), Py_TOLOWER(word[1]), Py_TOLOWER(word[2]), ' ', 0};
    return strstr(PREFIXES, start) != NULL;
}

static PyObject *create_cell_bytes(Cell cell) {
    PyObject *text = PyBytes_FromStringAndSize(cell.text, cell.length);
    if (text && cell.has_doubled_quote) Py_SETREF(text, PyObject_CallMethod(text, "replace", "yy", "\"\"", "\""));
    return text;
}

static PyObject *create_cell_list(const Record *record) {
    PyObject *cells = PyList_New(record->cell_count);
    for (int i = 0; cells && i < record->cell_count; i++) {
        PyObject *text = create_cell_bytes(record->cells[i]);
        if (text) PyList_SET_ITEM(cells, i, text);
        else Py_CLEAR(cells);
    }
    return cells;
}

static PyObject *read_csv_record(PyObject *self, PyObject *args) {
    PyObject *body;
    Py_ssize_t offset;
    int delimiter;
    Record record;
    if (!PyArg_ParseTuple(args, "SnC", &body, &offset, &delimiter)) return NULL;
    REQUIRE(0 <= offset && offset <= PyBytes_GET_SIZE(body));
    const char *end = split_record(body, PyBytes_AS_STRING(body) + offset, delimiter, &record);
    return end ? Py_BuildValue("Nn", create_cell_list(&record), end - PyBytes_AS_STRING(body)) : NULL;
}

static PyObject *scan_csv(PyObject *self, PyObject *args) {
    PyObject *columns, *body, *is_data_record;
    BUFFER(codes); BUFFER(position_buffer);
    Conversion conversion;
    Record record;
    Py_ssize_t offset, row;
    int delimiter, decimal_mark, header_width, row_width, header_number_count;
    if (!PyArg_ParseTuple(args, "O!w*OnSCiy*iiiOnn", &PyTuple_Type, &columns, &codes, &conversion.convert_deferred,
                          &conversion.step_bytes, &body, &delimiter, &decimal_mark, &position_buffer, &header_width,
                          &row_width, &header_number_count, &is_data_record, &offset, &row) ||
        !load_conversion(&conversion, columns, &codes))
        return NULL;
    REQUIRE(0 <= offset && offset <= PyBytes_GET_SIZE(body) && row >= 0 && header_width > 0);
    REQUIRE(COUNT(position_buffer, uint16_t) == conversion.column_count);
    const uint16_t *positions = position_buffer.buf;
    const char *text = PyBytes_AS_STRING(body);
    for (Py_ssize_t start = offset; offset < PyBytes_GET_SIZE(body) && row < conversion.capacity &&
                                    offset - start <= conversion.step_bytes;) {
        const char *end = split_record(body, text + offset, delimiter, &record);
        if (!end) return NULL;
        int is_data = record.cell_count == row_width && record.number_count > header_number_count &&
                      !record.has_line_break && !may_be_summary(&record);
        for (int i = header_width; is_data && i < row_width; i++) is_data = record.cells[i].length == 0;
        if (!is_data) {
            PyObject *result = PyObject_CallFunction(is_data_record, "nnN", row, offset, create_cell_list(&record));
            if (!result) return NULL;
            is_data = result == Py_True;
            Py_DECREF(result);
            conversion.step_bytes -= CALLBACK_COST_BYTES + CALLBACK_COST_PER_BYTE * (end - text - offset);
        }
        for (Py_ssize_t i = 0; is_data && i < conversion.column_count; i++) {
            Cell cell = positions[i] < record.cell_count ? record.cells[positions[i]] : (Cell){""};
            uint64_t code = convert_body_text(conversion.columns[i], cell.text, cell.length, decimal_mark);
            if (cell.has_doubled_quote) code = DEFERRED_CODE;
            if (!store_code(&conversion, row, i, code) && !store_deferred(&conversion, row, i, create_cell_bytes(cell))) return NULL;
        }
        row += is_data, offset = end - text;
    }
    return Py_BuildValue("nn", offset, row);
}
