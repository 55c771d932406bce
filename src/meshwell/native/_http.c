/* Finds the end of a request head, and the numbers in it. See _http.pyi. It validates nothing. */
#include "native.h"

enum { MAX_DIGIT_COUNT = 18 };
static const char SEQUENCE_PREFIX[] = "/batches/", LENGTH_PREFIX[] = "content-length:";

typedef struct {
    const char *start, *end; /* NULL if the head has no such number */
    long long value;
} Number;

/* The line feed that ends a line also ends these loops. */
static Number read_number(const char *start) {
    Number number = {start, start, 0};
    while ('0' <= *number.end && *number.end <= '9') {
        if (number.end - start == MAX_DIGIT_COUNT) return (Number){0};
        number.value = 10 * number.value + (*number.end++ - '0');
    }
    return number.end > start ? number : (Number){0};
}

static Number read_sequence(const char *request_line) {
    const char *cursor = request_line, *segment = request_line;
    while ((uint8_t)*cursor > ' ') cursor++;
    if (*cursor++ != ' ') return (Number){0};
    for (; (uint8_t)*cursor > ' ' && *cursor != '?'; cursor++)
        if (*cursor == '/') segment = cursor + 1;
    Py_ssize_t length = sizeof SEQUENCE_PREFIX - 1;
    if (segment - request_line < length || memcmp(segment - length, SEQUENCE_PREFIX, length)) return (Number){0};
    Number number = read_number(segment);
    return number.end == cursor ? number : (Number){0};
}

static Number read_content_length(const char *line) {
    for (const char *prefix = LENGTH_PREFIX; *prefix; prefix++, line++)
        if (('A' <= *line && *line <= 'Z' ? *line + 'a' - 'A' : *line) != *prefix) return (Number){0};
    while (*line == ' ') line++;
    return read_number(line);
}

static PyObject *split_head(PyObject *self, PyObject *args) {
    PyObject *data;
    Py_ssize_t offset, max_bytes;
    if (!PyArg_ParseTuple(args, "Snn", &data, &offset, &max_bytes)) return NULL;
    REQUIRE(0 <= offset && offset <= PyBytes_GET_SIZE(data) && max_bytes >= 0);
    const char *start = PyBytes_AS_STRING(data) + offset, *limit = start + Py_MIN(max_bytes, PyBytes_GET_SIZE(data) - offset);
    while (start < limit && (*start == '\r' || *start == '\n')) start++;
    Number numbers[2] = {{0}}; /* the sequence and the length */
    const char *end = start;
    for (const char *line = NULL; !line || line[0] != '\r' || line + 2 != end;) {
        line = end;
        if (!(end = memchr(line, '\n', limit - line))) return Py_BuildValue("yiii", "", 0, 0, 0);
        end++;
        if (line == start) numbers[0] = read_sequence(line);
        else if (!numbers[1].start) numbers[1] = read_content_length(line);
    }
    Py_ssize_t size = end - start;
    for (int i = 0; i < 2; i++) size -= numbers[i].start ? numbers[i].end - numbers[i].start - 1 : 0;
    PyObject *template = PyBytes_FromStringAndSize(NULL, size);
    if (!template) return NULL;
    char *output = PyBytes_AS_STRING(template);
    for (int i = 0; i < 2; i++) {
        if (!numbers[i].start) continue;
        output = mempcpy(output, start, numbers[i].start - start);
        *output++ = '0', start = numbers[i].end;
    }
    memcpy(output, start, end - start);
    return Py_BuildValue("NLLn", template, numbers[0].value, numbers[1].value, end - PyBytes_AS_STRING(data));
}

DEFINE_MODULE(_http, METHOD(split_head))
