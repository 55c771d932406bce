/* Values to parameter indexes. tests/features/twin.py states the same mapping in Python.
 *
 * Each value becomes a 64-bit code (a bucket, an integer, or a hash of text), and each field maps
 * the codes of its columns to an index. Only plain spellings are parsed here. Any other value goes
 * to the `normalize` callback, which returns its canonical value or raises. */
#include "codes.h"
#include "csv_split.h"
#include "json_scan.h"
#include "plain_csv.h"
#include "plain_json.h"

enum { BLOCK_ROW_COUNT = 256, MIN_PARALLEL_ROW_COUNT = 1024 };

typedef struct Source {
    Column column;
    PyObject *values;    /* A list or tuple of values, or of rows if `position` is not negative. */
    Py_ssize_t position; /* The column's index within each row. */
    Py_buffer array;     /* Instead of `values`: int64, float64, or uint32 pairs (spans). */
    /* Stores the codes of rows `start` to `stop`, or returns 0 with an exception set. */
    int (*convert)(const Rules *, const struct Source *, Py_ssize_t column_index, Py_ssize_t start,
                   Py_ssize_t stop, uint64_t *codes);
} Source;

static inline int convert_object(const Rules *rules, const Column *column, PyObject *value,
                                 uint64_t *code) {
    if (PyLong_CheckExact(value) || (PyBool_Check(value) && column->kind != NUMBER)) {
        int overflow;
        int64_t integer = PyLong_AsLongLongAndOverflow(value, &overflow);
        if (!overflow) return convert_integer(column, integer, code);
        *code = PyLong_AsUnsignedLongLongMask(value);
        return column->kind == CATEGORY;
    }
    if (PyFloat_CheckExact(value)) return convert_double(column, PyFloat_AS_DOUBLE(value), code);
    if (PyUnicode_CheckExact(value) && PyUnicode_IS_ASCII(value))
        return convert_text(rules, column, PyUnicode_DATA(value), PyUnicode_GET_LENGTH(value), code);
    return (value == Py_None || value == rules->absent_marker) && convert_missing(column, code);
}

/* Steals the reference to `value`. Returns 0 with an exception set on failure. */
static int convert_with_callback(const Rules *rules, const Column *column, Py_ssize_t row_index,
                                 Py_ssize_t column_index, PyObject *value, uint64_t *code) {
    PyObject *result = PyObject_CallFunction(rules->normalize, "nnN", row_index, column_index, value);
    if (!result) return 0;
    if (PyUnicode_Check(result) && column->kind == CATEGORY) {
        Py_ssize_t length;
        const char *text = PyUnicode_AsUTF8AndSize(result, &length);
        if (text) *code = hash_text(text, length);
    } else if (!convert_object(rules, column, result, code)) {
        PyErr_SetString(PyExc_TypeError, "normalize must return a canonical value");
    }
    Py_DECREF(result);
    return !PyErr_Occurred();
}

/* Checked on each access, because the callback can run arbitrary code. */
static inline PyObject *get_item(PyObject *sequence, Py_ssize_t index) {
    if ((PyList_Check(sequence) || PyTuple_Check(sequence)) && index < Py_SIZE(sequence))
        return PySequence_Fast_GET_ITEM(sequence, index);
    return PyErr_Format(PyExc_ValueError, "expected a list or tuple with index %zd", index);
}

static int convert_objects(const Rules *rules, const Source *restrict source, Py_ssize_t column_index,
                           Py_ssize_t start, Py_ssize_t stop, uint64_t *restrict code) {
    const Column *column = &source->column;
    for (Py_ssize_t row = start; row < stop; row++, code++) {
        PyObject *value = get_item(source->values, row);
        if (value && source->position >= 0) value = get_item(value, source->position);
        if (!value) return 0;
        if (!convert_object(rules, column, value, code) &&
            !convert_with_callback(rules, column, row, column_index, Py_NewRef(value), code))
            return 0;
    }
    return 1;
}

static int convert_spans(const Rules *rules, const Source *restrict source, Py_ssize_t column_index,
                         Py_ssize_t start, Py_ssize_t stop, uint64_t *restrict code) {
    const Column *column = &source->column;
    const uint32_t(*spans)[2] = source->array.buf;
    for (Py_ssize_t row = start; row < stop; row++, code++) {
        Py_ssize_t offset = spans[row][0], length = spans[row][1];
        if (offset + length > rules->cell_text_length)
            return PyErr_Format(PyExc_ValueError, "span %zd is outside cell_text", row) != NULL;
        const char *text = rules->cell_text + offset;
        if (!convert_text(rules, column, text, length, code) &&
            !convert_with_callback(rules, column, row, column_index,
                                   PyUnicode_FromStringAndSize(text, length), code))
            return 0;
    }
    return 1;
}

/* Runs with or without the GIL. */
static int convert_array(const Rules *rules, const Source *source, Py_ssize_t column_index,
                         Py_ssize_t start, Py_ssize_t stop, uint64_t *code) {
    const Column column = source->column; /* A copy cannot alias `code`, so it stays in registers. */
    const double *floats = source->array.format[0] == 'd' ? source->array.buf : NULL;
    const int64_t *integers = source->array.buf;
    for (Py_ssize_t row = start; row < stop; row++, code++) {
        if (floats ? convert_double(&column, floats[row], code)
                   : convert_integer(&column, integers[row], code))
            continue;
        PyGILState_STATE gil_state = PyGILState_Ensure();
        PyObject *value = floats ? PyFloat_FromDouble(floats[row]) : PyLong_FromLongLong(integers[row]);
        int is_valid = convert_with_callback(rules, &source->column, row, column_index, value, code);
        PyGILState_Release(gil_state);
        if (!is_valid) return 0;
    }
    return 1;
}

static int load_source(Source *source, PyObject *values, PyObject *position, PyObject *edges,
                       Py_ssize_t row_count) {
    source->values = values;
    source->position = PyLong_AsSsize_t(position);
    load_edges(&source->column, edges);
    if (PyErr_Occurred()) return 0;
    source->convert = convert_objects;
    if (PyList_Check(values) || PyTuple_Check(values)) return 1;
    if (PyObject_GetBuffer(values, &source->array, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT)) return 0;
    source->convert = source->array.format[0] == 'I' ? convert_spans : convert_array;
    if (source->array.len == row_count * 8 && strchr("dlqI", source->array.format[0])) return 1;
    PyErr_Format(PyExc_ValueError, "expected %zd int64 values, float64 values or spans", row_count);
    return 0;
}

static PyObject *encode_values(PyObject *self, PyObject *args) {
    PyObject *sources, *positions, *edges;
    Rules rules;
    Py_ssize_t row_count;
    BUFFER(fields); BUFFER(reserved); BUFFER(indexes); BUFFER(labels);
    if (!PyArg_ParseTuple(args, "O!O!O!y*y*OOiy#nw*w*", &PyTuple_Type, &sources, &PyTuple_Type,
                          &positions, &PyTuple_Type, &edges, &fields, &reserved, &rules.normalize,
                          &rules.absent_marker, &rules.decimal_mark, &rules.cell_text,
                          &rules.cell_text_length, &row_count, &indexes, &labels))
        return NULL;
    rules.reserved_codes = reserved.buf;
    rules.reserved_count = COUNT(reserved, uint64_t);
    Py_ssize_t column_count = PyTuple_GET_SIZE(sources);
    const uint32_t *first = fields.buf, *end = first + COUNT(fields, uint32_t), *field;
    Py_ssize_t field_count = count_fields(first, end - first, column_count);
    REQUIRE(field_count > 0);
    REQUIRE(PyTuple_GET_SIZE(positions) == column_count && PyTuple_GET_SIZE(edges) >= column_count);
    REQUIRE(column_count > 0 && COUNT(indexes, uint16_t) == row_count * field_count);
    REQUIRE(labels.len == 0 || labels.len == row_count);

    Source *columns = PyMem_Calloc(column_count, sizeof *columns);
    uint64_t(*codes)[BLOCK_ROW_COUNT] = PyMem_Malloc(column_count * sizeof *codes);
    int is_valid = (columns && codes) || PyErr_NoMemory();
    for (Py_ssize_t i = 0; is_valid && i < column_count; i++)
        is_valid = load_source(&columns[i], PyTuple_GET_ITEM(sources, i),
                               PyTuple_GET_ITEM(positions, i), PyTuple_GET_ITEM(edges, i), row_count);
    int can_release_gil = is_valid && row_count >= MIN_PARALLEL_ROW_COUNT;
    for (Py_ssize_t i = 0; can_release_gil && i < column_count; i++)
        can_release_gil = columns[i].convert == convert_array;
    PyThreadState *thread_state = can_release_gil ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t start = 0; is_valid && start < row_count; start += BLOCK_ROW_COUNT) {
        Py_ssize_t stop = Py_MIN(start + BLOCK_ROW_COUNT, row_count);
        for (Py_ssize_t i = 0; is_valid && i < column_count; i++)
            is_valid = columns[i].convert(&rules, &columns[i], i, start, stop, codes[i]);
        uint16_t *output = (uint16_t *)indexes.buf + start * field_count;
        for (field = first; is_valid && field < end; field = get_next_field(field))
            map_block(field, codes[0], BLOCK_ROW_COUNT, stop - start, field_count, output++);
        for (Py_ssize_t row = start; is_valid && labels.len && row < stop; row++)
            ((uint8_t *)labels.buf)[row] = codes[column_count - 1][row - start];
    }
    if (thread_state) PyEval_RestoreThread(thread_state);
    for (Py_ssize_t i = 0; columns && i < column_count; i++) PyBuffer_Release(&columns[i].array);
    PyMem_Free(columns);
    PyMem_Free(codes);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

/* `csv_layout` is empty for JSON. For CSV it has the `column_indexes` of `parse_lines`. */
static PyObject *encode_plain_body(PyObject *self, PyObject *args) {
    PyObject *body, *edges;
    const char *layout, *is_optional, *fields, *reserved;
    Py_ssize_t layout_bytes, flag_count, field_bytes, reserved_bytes, max_row_count;
    Parser parser;
    if (!PyArg_ParseTuple(args, "Sy#(nO!y#O!y#y#)", &body, &layout, &layout_bytes, &max_row_count,
                          &PyTuple_Type, &parser.names, &is_optional, &flag_count, &PyTuple_Type,
                          &edges, &fields, &field_bytes, &reserved, &reserved_bytes))
        return NULL;
    Py_ssize_t column_count = PyTuple_GET_SIZE(parser.names), length = PyBytes_GET_SIZE(body);
    Py_ssize_t field_count = count_fields((const uint32_t *)fields, field_bytes / 4, column_count);
    Py_ssize_t width = layout_bytes / 2;
    REQUIRE(field_count > 0 && column_count > 0 && max_row_count > 0 && length < INT_MAX);
    REQUIRE(flag_count == column_count && PyTuple_GET_SIZE(edges) >= column_count);
    for (Py_ssize_t i = 0; i < column_count; i++)
        REQUIRE(PyBytes_Check(PyTuple_GET_ITEM(parser.names, i)));
    for (Py_ssize_t i = 0; i < width; i++) REQUIRE(((const int16_t *)layout)[i] < column_count);
    parser.rules = (Rules){.reserved_codes = (const uint64_t *)reserved,
                           .reserved_count = reserved_bytes / 8, .decimal_mark = '.'};
    parser.row_count = parser.key_count = 0;
    parser.end = PyBytes_AS_STRING(body) + length;
    /* A row that has a value in every column takes at least two bytes per column. */
    parser.max_row_count = Py_MIN(max_row_count, length / (2 * column_count) + 1);
    parser.columns = PyMem_Malloc(column_count * (sizeof(Column) + parser.max_row_count * 8));
    if (!parser.columns) return PyErr_NoMemory();
    parser.codes = (uint64_t *)(parser.columns + column_count);
    for (Py_ssize_t i = 0; i < column_count; i++)
        load_edges(&parser.columns[i], PyTuple_GET_ITEM(edges, i));
    const char *start = PyBytes_AS_STRING(body);
    const char *end = width ? parse_lines(&parser, (const int16_t *)layout, width, start)
                            : parse_document(&parser, start);
    PyObject *result = NULL;
    if (!PyErr_Occurred())
        result = end == parser.end && fill_absent_columns(&parser, is_optional)
                     ? create_batch(&parser, (const uint32_t *)fields, field_count)
                     : Py_NewRef(Py_None);
    PyMem_Free(parser.columns);
    return result;
}

static PyObject *compute_text_code(PyObject *self, PyObject *args) {
    const char *text;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "s#", &text, &length)) return NULL;
    return PyLong_FromUnsignedLongLong(hash_text(text, length));
}

DEFINE_MODULE(_encode, METHOD(encode_values), METHOD(encode_plain_body), METHOD(scan_members),
              METHOD(split_lines), METHOD(compute_text_code))
