/* Moves one round's frames between all sockets and their TLS objects. See _streams.pyi.
 * No system call here blocks, so all keep the GIL. */
#include "native.h"
#include <sys/socket.h>

enum { PREFIX_BYTES = 4, RECORD_BYTES = 1 << 14 };
/* The items of a stream. */
enum { SOCKET, INCOMING, WRITE_INPUT, DECRYPT, PLAINTEXT, ENCRYPT, READ_OUTPUT, UNSENT, ITEM_COUNT };

#define ITEM(stream, index) PyList_GET_ITEM(stream, index)

static int is_stream(PyObject *stream) {
    return PyList_CheckExact(stream) && PyList_GET_SIZE(stream) == ITEM_COUNT &&
           PyBytes_CheckExact(ITEM(stream, PLAINTEXT)) && PyBytes_CheckExact(ITEM(stream, UNSENT));
}

/* The static functions below return -1 or NULL after setting an exception. */

static int append_bytes(PyObject *stream, int index, PyObject *data) {
    int is_first = !PyBytes_GET_SIZE(ITEM(stream, index)) && PyBytes_CheckExact(data);
    PyObject *joined = is_first ? Py_NewRef(data) : PySequence_Concat(ITEM(stream, index), data);
    return joined ? PyList_SetItem(stream, index, joined) : -1;
}

static int remove_bytes(PyObject *stream, int index, Py_ssize_t count) {
    PyObject *data = ITEM(stream, index);
    PyObject *rest = PyBytes_FromStringAndSize(PyBytes_AS_STRING(data) + count, PyBytes_GET_SIZE(data) - count);
    return rest ? PyList_SetItem(stream, index, rest) : -1;
}

/* Moves an OSError or an `other_type` into `errors`. Any other exception stays set. */
static int record_error(PyObject *errors, PyObject *key, PyObject *other_type) {
    if (!PyErr_ExceptionMatches(PyExc_OSError) && !PyErr_ExceptionMatches(other_type)) return -1;
    OWNED(type);
    OWNED(error);
    OWNED(traceback);
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    return PyDict_SetItem(errors, key, error);
}

/* Returns the number of bytes that one `recv` moved into the TLS object. */
static Py_ssize_t receive_record(PyObject *stream) {
    char data[RECORD_BYTES];
    int descriptor = PyObject_AsFileDescriptor(ITEM(stream, SOCKET));
    if (descriptor < 0) return -1;
    ssize_t count = recv(descriptor, data, sizeof data, MSG_DONTWAIT);
    if (count < 0) return errno == EAGAIN ? 0 : (PyErr_SetFromErrno(PyExc_OSError), -1);
    if (count == 0) return PyErr_SetString(PyExc_ConnectionResetError, "the peer closed the connection"), -1;
    OWNED(input) = PyBytes_FromStringAndSize(data, count);
    OWNED(result) = input ? PyObject_CallOneArg(ITEM(stream, WRITE_INPUT), input) : NULL;
    return result ? count : -1;
}

/* Asks for no more bytes than are pending, which allocates less. That covers a whole record, unless
 * OpenSSL already had its start. It then fills the request, and may retain plaintext. */
static int decrypt_records(PyObject *stream, PyObject *incomplete_type) {
    static PyObject *pending_name;
    if (!pending_name && !(pending_name = PyUnicode_InternFromString("pending"))) return -1;
    for (int may_have_plaintext = 0;;) {
        OWNED(pending_count) = PyObject_GetAttr(ITEM(stream, INCOMING), pending_name);
        Py_ssize_t count = pending_count ? PyLong_AsSsize_t(pending_count) : -1;
        if (count < 0 || !(count || may_have_plaintext)) return count;
        count = may_have_plaintext ? RECORD_BYTES : Py_MIN(count, RECORD_BYTES);
        OWNED(size) = PyLong_FromSsize_t(count);
        OWNED(record) = size ? PyObject_CallOneArg(ITEM(stream, DECRYPT), size) : NULL;
        if (!record) return PyErr_ExceptionMatches(incomplete_type) ? (PyErr_Clear(), 0) : -1;
        if (PyObject_Not(record)) return PyErr_SetString(PyExc_ConnectionResetError, "the peer closed the TLS session"), -1;
        may_have_plaintext = count < RECORD_BYTES && PyObject_Length(record) == count;
        if (append_bytes(stream, PLAINTEXT, record) < 0) return -1;
    }
}

static PyObject *split_frames(PyObject *stream, Py_ssize_t max_bytes, Py_ssize_t max_count, PyObject *oversize_type) {
    const uint8_t *data = (uint8_t *)PyBytes_AS_STRING(ITEM(stream, PLAINTEXT));
    Py_ssize_t offset = 0, size = PyBytes_GET_SIZE(ITEM(stream, PLAINTEXT));
    OWNED(frames) = PyList_New(0);
    if (!frames) return NULL;
    while (size - offset >= PREFIX_BYTES && PyList_GET_SIZE(frames) < max_count) {
        long long length = 0;
        for (int i = 0; i < PREFIX_BYTES; i++) length |= (long long)data[offset + i] << 8 * i;
        if (length > max_bytes) return PyErr_Format(oversize_type, "frame of %lld bytes exceeds the limit %zd", length, max_bytes);
        if (size - offset - PREFIX_BYTES < length) break;
        OWNED(frame) = PyBytes_FromStringAndSize((char *)data + offset + PREFIX_BYTES, length);
        if (!frame || PyList_Append(frames, frame) < 0) return NULL;
        offset += PREFIX_BYTES + length;
    }
    return offset && remove_bytes(stream, PLAINTEXT, offset) < 0 ? NULL : Py_NewRef(frames);
}

static int encrypt_frame(PyObject *stream, PyObject *frame) {
    Py_ssize_t length = PyBytes_GET_SIZE(frame);
    OWNED(record) = PyBytes_FromStringAndSize(NULL, PREFIX_BYTES + length);
    if (!record) return -1;
    for (int i = 0; i < PREFIX_BYTES; i++) PyBytes_AS_STRING(record)[i] = length >> 8 * i;
    memcpy(PyBytes_AS_STRING(record) + PREFIX_BYTES, PyBytes_AS_STRING(frame), length);
    OWNED(result) = PyObject_CallOneArg(ITEM(stream, ENCRYPT), record);
    return result ? 0 : -1;
}

/* Returns the number of bytes that the socket accepted. */
static Py_ssize_t send_output(PyObject *stream) {
    OWNED(output) = PyObject_CallNoArgs(ITEM(stream, READ_OUTPUT));
    if (!output || append_bytes(stream, UNSENT, output) < 0) return -1;
    int descriptor = PyObject_AsFileDescriptor(ITEM(stream, SOCKET));
    if (descriptor < 0) return -1;
    PyObject *unsent = ITEM(stream, UNSENT);
    ssize_t count = send(descriptor, PyBytes_AS_STRING(unsent), PyBytes_GET_SIZE(unsent), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN ? 0 : (PyErr_SetFromErrno(PyExc_OSError), -1);
    return remove_bytes(stream, UNSENT, count) < 0 ? -1 : count;
}

static PyObject *receive_input(PyObject *self, PyObject *args) {
    PyObject *stream;
    if (!PyArg_ParseTuple(args, "O", &stream)) return NULL;
    REQUIRE(is_stream(stream));
    Py_ssize_t count = receive_record(stream);
    return count < 0 ? NULL : PyLong_FromSsize_t(count);
}

static PyObject *read_frames(PyObject *self, PyObject *args) {
    PyObject *streams, *key, *stream, *incomplete_type, *oversize_type;
    Py_ssize_t max_bytes, max_count, position = 0, received_bytes = 0;
    if (!PyArg_ParseTuple(args, "O!nnOO", &PyDict_Type, &streams, &max_bytes, &max_count, &incomplete_type, &oversize_type))
        return NULL;
    OWNED(frames_by_key) = PyDict_New();
    OWNED(errors) = PyDict_New();
    if (!frames_by_key || !errors) return NULL;
    while (PyDict_Next(streams, &position, &key, &stream)) {
        REQUIRE(is_stream(stream));
        Py_ssize_t count = RECORD_BYTES, start_bytes = received_bytes;
        for (Py_ssize_t i = 0; count == RECORD_BYTES && i < 2 + max_bytes / RECORD_BYTES; i++) {
            count = receive_record(stream);
            received_bytes += Py_MAX(count, 0);
        }
        int is_readable = count >= 0 && decrypt_records(stream, incomplete_type) == 0;
        OWNED(frames) = is_readable ? split_frames(stream, max_bytes, max_count, oversize_type) : NULL;
        if (frames && !PyList_GET_SIZE(frames) && received_bytes == start_bytes) continue;
        if ((frames ? PyDict_SetItem(frames_by_key, key, frames) : record_error(errors, key, oversize_type)) < 0) return NULL;
    }
    return Py_BuildValue("OOn", frames_by_key, errors, received_bytes);
}

static PyObject *send_frames(PyObject *self, PyObject *args) {
    PyObject *streams, *frames, *key, *stream, *frame;
    Py_ssize_t max_unsent_bytes, position = 0, sent_bytes = 0, dropped_count = 0;
    if (!PyArg_ParseTuple(args, "O!O!n", &PyDict_Type, &streams, &PyList_Type, &frames, &max_unsent_bytes)) return NULL;
    OWNED(errors) = PyDict_New();
    if (!errors) return NULL;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(frames); i++) {
        if (!PyArg_ParseTuple(PyList_GET_ITEM(frames, i), "O!S", &PyLong_Type, &key, &frame)) return NULL;
        if (!(stream = PyDict_GetItem(streams, key))) continue;
        REQUIRE(is_stream(stream) && PyBytes_GET_SIZE(frame) <= INT32_MAX);
        if (PyBytes_GET_SIZE(ITEM(stream, UNSENT)) > max_unsent_bytes) dropped_count++;
        else if (encrypt_frame(stream, frame) < 0 && record_error(errors, key, PyExc_OSError) < 0) return NULL;
    }
    while (PyDict_Next(streams, &position, &key, &stream)) {
        REQUIRE(is_stream(stream));
        Py_ssize_t count = send_output(stream);
        if (count < 0 && record_error(errors, key, PyExc_OSError) < 0) return NULL;
        sent_bytes += Py_MAX(count, 0);
    }
    return Py_BuildValue("Onn", errors, sent_bytes, dropped_count);
}

DEFINE_MODULE(_streams, METHOD(receive_input), METHOD(read_frames), METHOD(send_frames))
