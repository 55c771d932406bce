/* Parses request heads and chunked bodies (RFC 9112), without a Python call per line.
 *
 * Whatever a proxy could frame differently is refused: a bare CR or LF, a folded line, a space
 * before a colon, two lengths, and any transfer coding other than one "chunked" in HTTP/1.1.
 * tests/node/test_http_parsing.py compares this module with llhttp. */
#include "native.h"

typedef struct {
    const char *start;
    Py_ssize_t size;
} Text;

typedef struct {
    Text authorization, content_type;
    long long content_length;
    int length_count, is_chunked, is_compressed, expects_continue, has_close, has_keep_alive;
} Headers;

/* `word` is a lowercase string literal. */
#define IS_WORD(text, word) is_word(text, word, sizeof(word) - 1)

static const long long MAX_LENGTH = 1LL << 56; /* Larger values saturate. */

INLINE int is_word(Text text, const char *word, Py_ssize_t size) {
    if (text.size != size) return 0;
    for (Py_ssize_t i = 0; i < size; i++)
        if (word[i] != (text.start[i] >= 'A' && text.start[i] <= 'Z' ? text.start[i] + 32 : text.start[i])) return 0;
    return 1;
}

static int is_digit(unsigned char c) { return c >= '0' && c <= '9'; }
static int is_hex_digit(unsigned char c) { return is_digit(c) || ((c | 32) >= 'a' && (c | 32) <= 'f'); }
static int is_space(unsigned char c) { return c == ' ' || c == '\t'; }
static int is_visible(unsigned char c) { return c > ' ' && c < 0x7f; }
static int is_value_character(unsigned char c) { return c == '\t' || (c >= ' ' && c != 0x7f); }
static int is_quoted_character(unsigned char c) { return is_value_character(c) && c != '"' && c != '\\'; }
static int is_token_character(unsigned char c) {
    return is_digit(c) || ((c | 32) >= 'a' && (c | 32) <= 'z') || c == '-' || (c && strchr("!#$%&'*+.^_`|~", c));
}

/* Remove and return the longest prefix whose characters are all allowed. */
INLINE Text take_prefix(Text *input, int (*is_allowed)(unsigned char)) {
    Text prefix = {input->start, 0};
    while (prefix.size < input->size && is_allowed(prefix.start[prefix.size])) prefix.size++;
    input->start += prefix.size, input->size -= prefix.size;
    return prefix;
}

/* Remove and return the text before `separator`, and remove the separator too. */
static Text take_until(Text *input, char separator) {
    Text part = {input->start, 0};
    while (part.size < input->size && part.start[part.size] != separator) part.size++;
    Py_ssize_t count = Py_MIN(part.size + 1, input->size);
    input->start += count, input->size -= count;
    return part;
}

/* Remove `literal`. On failure, `input` is empty if and only if more input could still match. */
static int take_literal(Text *input, const char *literal) {
    for (; *literal; literal++, input->start++, input->size--)
        if (input->size == 0 || *input->start != *literal) return 0;
    return 1;
}

static Text strip_spaces(Text text) {
    take_prefix(&text, is_space);
    while (text.size && is_space(text.start[text.size - 1])) text.size--;
    return text;
}

/* Return an error message, or NULL. */
static const char *apply_header(Headers *headers, Text name, Text value) {
    if (IS_WORD(name, "authorization")) {
        headers->authorization = value;
    } else if (IS_WORD(name, "content-type")) {
        headers->content_type = value;
    } else if (IS_WORD(name, "content-length")) {
        Text digits = take_prefix(&value, is_digit);
        if (digits.size == 0 || value.size) return "Content-Length is not a non-negative integer";
        headers->length_count++;
        for (Py_ssize_t i = 0; i < digits.size; i++)
            headers->content_length = Py_MIN(MAX_LENGTH, headers->content_length * 10 + (digits.start[i] - '0'));
    } else if (IS_WORD(name, "transfer-encoding")) {
        if (!IS_WORD(value, "chunked")) return "Transfer-Encoding is not chunked";
        headers->length_count++, headers->is_chunked = 1;
    } else if (IS_WORD(name, "content-encoding")) {
        headers->is_compressed |= !IS_WORD(value, "identity");
    } else if (IS_WORD(name, "expect")) {
        headers->expects_continue |= IS_WORD(value, "100-continue");
    } else if (IS_WORD(name, "connection")) {
        while (value.size) {
            Text option = strip_spaces(take_until(&value, ','));
            headers->has_close |= IS_WORD(option, "close");
            headers->has_keep_alive |= IS_WORD(option, "keep-alive");
        }
    }
    return headers->length_count > 1 ? "more than one Content-Length or Transfer-Encoding" : NULL;
}

/* Each of the following returns NULL, INCOMPLETE or an error message. */
static const char INCOMPLETE[] = "";
#define EXPECT(condition, message) \
    if (!(condition)) return input->size ? message : INCOMPLETE

/* Remove header lines and the empty line after them. */
static const char *take_headers(Text *input, Headers *headers) {
    for (Text name; (name = take_prefix(input, is_token_character)).size;) {
        EXPECT(take_literal(input, ":"), "malformed header name");
        Text value = take_prefix(input, is_value_character);
        EXPECT(take_literal(input, "\r\n"), "malformed header value");
        const char *error = apply_header(headers, name, strip_spaces(value));
        if (error) return error;
    }
    EXPECT(take_literal(input, "\r\n"), "malformed header name");
    return NULL;
}

static const char *take_head(Text *input, Text *method, Text *target, Headers *headers) {
    *method = take_prefix(input, is_token_character);
    EXPECT(method->size && take_literal(input, " "), "malformed method");
    *target = take_prefix(input, is_visible);
    EXPECT(target->size && take_literal(input, " "), "malformed URL");
    EXPECT(take_literal(input, "HTTP/1."), "the version is not HTTP/1.1 or HTTP/1.0");
    int is_legacy = take_literal(input, "0");
    EXPECT(take_literal(input, is_legacy ? "\r\n" : "1\r\n"), "malformed end of the request line");
    const char *error = take_headers(input, headers);
    headers->has_close |= is_legacy && !headers->has_keep_alive;
    return !error && is_legacy && headers->is_chunked ? "Transfer-Encoding requires HTTP/1.1" : error;
}

/* Remove a size line, and after the size 0 also the trailers. */
static const char *take_chunk_size(Text *input, long long *size) {
    Text digits = take_prefix(input, is_hex_digit);
    EXPECT(digits.size, "malformed chunk size");
    *size = 0;
    for (const char *c = digits.start; c < input->start; c++)
        *size = Py_MIN(MAX_LENGTH, *size * 16 + (is_digit(*c) ? *c - '0' : (*c | 32) - 'a' + 10));
    while (take_literal(input, ";")) {
        EXPECT(take_prefix(input, is_token_character).size, "malformed chunk extension");
        if (!take_literal(input, "=") || take_prefix(input, is_token_character).size) continue;
        EXPECT(take_literal(input, "\""), "malformed chunk extension");
        take_prefix(input, is_quoted_character);
        EXPECT(take_literal(input, "\""), "malformed chunk extension");
    }
    EXPECT(take_literal(input, "\r\n"), "malformed chunk size");
    Headers trailers = {.length_count = 1}; /* Ignored, but they must not declare a length. */
    return *size ? NULL : take_headers(input, &trailers);
}

static PyObject *parse_head(PyObject *self, PyObject *args) {
    const char *data;
    Py_ssize_t size, offset, max_bytes;
    if (!PyArg_ParseTuple(args, "y#nn", &data, &size, &offset, &max_bytes)) return NULL;
    REQUIRE(offset >= 0 && offset <= size && max_bytes >= 0);
    while (offset < size && (data[offset] == '\r' || data[offset] == '\n')) offset++;
    Text input = {data + offset, Py_MIN(size - offset, max_bytes)}, method = {0}, target = {0};
    Headers headers = {.authorization = {"", 0}, .content_type = {"", 0}};
    const char *error = take_head(&input, &method, &target, &headers);
    if (error == INCOMPLETE) Py_RETURN_NONE;
    if (error) return PyErr_Format(PyExc_ValueError, "%s", error);
    return Py_BuildValue(
        "ny#y#y#y#LNNNN", (Py_ssize_t)(input.start - data), method.start, method.size, target.start, target.size,
        headers.authorization.start, headers.authorization.size, headers.content_type.start,
        headers.content_type.size, headers.content_length, PyBool_FromLong(headers.is_chunked),
        PyBool_FromLong(headers.is_compressed), PyBool_FromLong(headers.expects_continue),
        PyBool_FromLong(!headers.has_close));
}

static PyObject *decode_chunks(PyObject *self, PyObject *args) {
    const char *data, *error = NULL;
    Py_ssize_t size, offset, max_line_bytes, content_bytes = 0, chunk_count = 0;
    long long missing_bytes, chunk_bytes = -1;
    if (!PyArg_ParseTuple(args, "y#nLn", &data, &size, &offset, &missing_bytes, &max_line_bytes)) return NULL;
    REQUIRE(offset >= 0 && offset <= size && missing_bytes >= 0 && max_line_bytes >= 0);
    char *content = PyMem_Malloc(size - offset);
    if (!content) return PyErr_NoMemory();
    while (offset < size && !error && chunk_bytes != 0) {
        if (missing_bytes > 2) {
            Py_ssize_t count = Py_MIN(missing_bytes - 2, size - offset);
            memcpy(content + content_bytes, data + offset, count);
            content_bytes += count, offset += count, missing_bytes -= count;
        } else if (missing_bytes) {
            if (data[offset++] != "\r\n"[2 - missing_bytes--]) error = "a chunk does not end with CRLF";
        } else {
            Text input = {data + offset, Py_MIN(size - offset, max_line_bytes)};
            if ((error = take_chunk_size(&input, &chunk_bytes))) break;
            offset = input.start - data;
            if (chunk_bytes) missing_bytes = chunk_bytes + 2, chunk_count++;
        }
    }
    PyObject *result = error && error != INCOMPLETE
        ? PyErr_Format(PyExc_ValueError, "%s", error)
        : Py_BuildValue("ny#LnN", offset, content, content_bytes, missing_bytes, chunk_count,
                        PyBool_FromLong(!error && chunk_bytes == 0));
    PyMem_Free(content);
    return result;
}

DEFINE_MODULE(_http, METHOD(parse_head), METHOD(decode_chunks))
