/* The layout of a frame, and its validation. wire.py describes the fields. */
#pragma once

#include "native.h"

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "the wire format is little-endian");

enum { WIRE_VERSION = 1, EVIDENCE_BYTES = 56 };

typedef struct __attribute__((packed)) {
    uint8_t version, is_contributor, is_selected, degree;
    uint64_t sequence, acknowledged_sequence;
    double wall_s;
    char evidence[EVIDENCE_BYTES], echo[EVIDENCE_BYTES];
    char release[];
} FrameHeader;

typedef struct __attribute__((packed)) {
    uint64_t round;
    int64_t schedule_round;
    uint16_t slot_count;
    char ages[]; /* followed by the payload */
} ReleaseHeader;

/* Raises PeerProtocolError, with the format of PyErr_Format, and returns NULL. */
static void *raise_protocol_error(const char *format, ...) {
    PyObject *errors = PyImport_ImportModule("meshwell.gossip.errors");
    PyObject *error_type = errors ? PyObject_GetAttrString(errors, "PeerProtocolError") : NULL;
    va_list arguments;
    va_start(arguments, format);
    if (error_type) PyErr_FormatV(error_type, format, arguments);
    va_end(arguments);
    Py_XDECREF(error_type);
    Py_XDECREF(errors);
    return NULL;
}

static const FrameHeader *check_frame(const char *data, Py_ssize_t size) {
    const FrameHeader *frame = (const FrameHeader *)data;
    if (size && frame->version != WIRE_VERSION)
        return raise_protocol_error("frame has wire version %d, expected %d", frame->version, WIRE_VERSION);
    if (size < (Py_ssize_t)sizeof(FrameHeader))
        return raise_protocol_error("frame has %zd bytes, expected %zu or more", size, sizeof(FrameHeader));
    if (!isfinite(frame->wall_s))
        return raise_protocol_error("frame has a wall_s that is not finite");
    return frame;
}

/* A negative `payload_bytes` accepts a payload of any size. */
static const ReleaseHeader *check_release(const char *data, Py_ssize_t size, Py_ssize_t payload_bytes) {
    const ReleaseHeader *release = (const ReleaseHeader *)data;
    if (size < (Py_ssize_t)sizeof(ReleaseHeader))
        return raise_protocol_error("release has %zd bytes, less than its header", size);
    Py_ssize_t expected_size = sizeof(ReleaseHeader) + release->slot_count + Py_MAX(0, payload_bytes);
    if (payload_bytes < 0 ? size < expected_size : size != expected_size)
        return raise_protocol_error("release has %zd bytes, expected %zd", size, expected_size);
    return release;
}

/* Returns `header`, `first` and `second` as one bytes object. */
static PyObject *join_parts(const void *header, Py_ssize_t header_size, const char *first,
                            Py_ssize_t first_size, const char *second, Py_ssize_t second_size) {
    PyObject *result = PyBytes_FromStringAndSize(NULL, header_size + first_size + second_size);
    if (!result) return NULL;
    char *output = PyBytes_AS_STRING(result);
    memcpy(output, header, header_size);
    memcpy(output + header_size, first, first_size);
    memcpy(output + header_size + first_size, second, second_size);
    return result;
}

/* The converter of the "O&" format: copies bytes into an evidence field, padded with zeros. */
static int convert_evidence(PyObject *evidence, void *field) {
    char *data;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(evidence, &data, &size) < 0) return 0;
    memset(field, 0, EVIDENCE_BYTES);
    memcpy(field, data, Py_MIN(size, EVIDENCE_BYTES));
    return 1;
}
