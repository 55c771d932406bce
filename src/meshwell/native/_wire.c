/* The fixed parts of a peer frame. See _wire.pyi, and docs/concepts/architecture.md. */
#include "native.h"

_Static_assert(PY_LITTLE_ENDIAN, "the headers are copied as they are in memory");

enum { WIRE_VERSION = 4, MAX_REACHABILITY_BYTES = 2049 };
enum { IS_CONTRIBUTOR = 1, IS_SELECTED = 2, NEEDS_STATE = 4, HAS_STATE = 8, HAS_BALLOT = 16 };
static const int64_t MAX_SCHEDULE_ROUND = INT64_C(1) << 44; /* as in gossip/wire.py */
static const double MAX_WALL_S = 1e11;

typedef struct __attribute__((packed)) {
    uint8_t version, flags;
    uint32_t sequence, acknowledged_sequence;
    int64_t schedule_round;
    double wall_s;
    uint16_t reachability_bytes;
    uint32_t release_bytes;
} FrameHeader;

typedef struct {
    uint64_t round;
    int64_t schedule_round;
} ReleaseHeader;

static PyObject *get_flag(const FrameHeader *header, int flag) { return header->flags & flag ? Py_True : Py_False; }

/* Returns 0 after setting an exception. */
static int check_schedule_round(PyObject *error_type, long long round) {
    if (-MAX_SCHEDULE_ROUND <= round && round <= MAX_SCHEDULE_ROUND) return 1;
    PyErr_Format(error_type, "frame has schedule_round=%lld, expected a magnitude of at most 2**44", round);
    return 0;
}

static PyObject *decode_frame(PyObject *self, PyObject *args) {
    PyObject *frame_type, *error_type, *decode_ballot, *ballot, *frame;
    if (!PyArg_ParseTuple(args, "OOOOS", &frame_type, &error_type, &decode_ballot, &ballot, &frame)) return NULL;
    const char *data = PyBytes_AS_STRING(frame);
    Py_ssize_t size = PyBytes_GET_SIZE(frame), offset = sizeof(FrameHeader);
    if (size < offset) return PyErr_Format(error_type, "frame has %zd bytes, expected %zd", size, offset);
    FrameHeader header;
    memcpy(&header, data, sizeof header);
    if (header.version != WIRE_VERSION)
        return PyErr_Format(error_type, "frame has wire version %d, expected %d", header.version, WIRE_VERSION);
    if (!(fabs(header.wall_s) <= MAX_WALL_S)) return PyErr_Format(error_type, "frame has a wall_s outside -1e11 to 1e11");
    if (!check_schedule_round(error_type, header.schedule_round)) return NULL;
    if (header.reachability_bytes > MAX_REACHABILITY_BYTES)
        return PyErr_Format(error_type, "frame has reachability_bytes=%d, expected at most 2049", header.reachability_bytes);
    offset += header.reachability_bytes;
    OWNED(ballot_and_end) = NULL;
    if (header.flags & HAS_BALLOT) {
        ballot_and_end = PyObject_CallFunction(decode_ballot, "On", frame, offset);
        if (!ballot_and_end || !PyArg_ParseTuple(ballot_and_end, "On", &ballot, &offset)) return NULL;
        REQUIRE(0 <= offset && offset <= size);
    }
    long long end = offset + (long long)header.release_bytes;
    int has_state = header.flags & HAS_STATE;
    if (size < end || (size > end && !has_state)) return PyErr_Format(error_type, "frame has %zd bytes, expected %lld", size, end);
    return PyObject_CallFunction(frame_type, "IILdOOOy#y#y#O", header.sequence, header.acknowledged_sequence,
                                 (long long)header.schedule_round, header.wall_s, get_flag(&header, IS_CONTRIBUTOR),
                                 get_flag(&header, IS_SELECTED), get_flag(&header, NEEDS_STATE), data + sizeof header,
                                 (Py_ssize_t)header.reachability_bytes, data + offset, (Py_ssize_t)header.release_bytes,
                                 has_state ? data + end : NULL /* None */, (Py_ssize_t)(size - end), ballot);
}

static PyObject *encode_frame(PyObject *self, PyObject *args) {
    long long sequence, acknowledged_sequence, schedule_round;
    double wall_s;
    int is_contributor, is_selected, needs_state;
    const char *reachability, *release, *state, *ballot;
    Py_ssize_t reachability_bytes, release_bytes, state_bytes, ballot_bytes;
    PyObject *decoded_ballot;
    if (!PyArg_ParseTuple(args, "(LLLdpppy#y#z#O)y#", &sequence, &acknowledged_sequence, &schedule_round, &wall_s,
                          &is_contributor, &is_selected, &needs_state, &reachability, &reachability_bytes, &release,
                          &release_bytes, &state, &state_bytes, &decoded_ballot, &ballot, &ballot_bytes))
        return NULL;
    REQUIRE(sequence == (uint32_t)sequence && acknowledged_sequence == (uint32_t)acknowledged_sequence);
    REQUIRE(reachability_bytes <= MAX_REACHABILITY_BYTES && release_bytes <= INT32_MAX);
    int flags = IS_CONTRIBUTOR * is_contributor | IS_SELECTED * is_selected | NEEDS_STATE * needs_state |
                HAS_STATE * (state != NULL) | HAS_BALLOT * (ballot_bytes > 0);
    FrameHeader header = {WIRE_VERSION, flags, sequence, acknowledged_sequence, schedule_round, wall_s, reachability_bytes, release_bytes};
    PyObject *frame = PyBytes_FromStringAndSize(NULL, sizeof header + reachability_bytes + ballot_bytes + release_bytes + state_bytes);
    if (!frame) return NULL;
    char *output = mempcpy(mempcpy(PyBytes_AS_STRING(frame), &header, sizeof header), reachability, reachability_bytes);
    output = mempcpy(mempcpy(output, ballot, ballot_bytes), release, release_bytes);
    if (state) memcpy(output, state, state_bytes);
    return frame;
}

static PyObject *split_release(PyObject *self, PyObject *args) {
    PyObject *error_type;
    const char *data;
    Py_ssize_t size, offset = sizeof(ReleaseHeader);
    if (!PyArg_ParseTuple(args, "Oy#", &error_type, &data, &size)) return NULL;
    if (size < offset) return PyErr_Format(error_type, "release has %zd bytes, expected %zd", size, offset);
    ReleaseHeader header;
    memcpy(&header, data, sizeof header);
    if (!check_schedule_round(error_type, header.schedule_round)) return NULL;
    return Py_BuildValue("KLy#", (unsigned long long)header.round, (long long)header.schedule_round, data + offset, size - offset);
}

static PyObject *encode_release(PyObject *self, PyObject *args) {
    PyObject *round;
    long long schedule_round;
    const char *payload;
    Py_ssize_t payload_bytes;
    if (!PyArg_ParseTuple(args, "(OLy#)", &round, &schedule_round, &payload, &payload_bytes)) return NULL;
    ReleaseHeader header = {PyLong_AsUnsignedLongLong(round), schedule_round};
    PyObject *release = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize(NULL, sizeof header + payload_bytes);
    if (release) memcpy(mempcpy(PyBytes_AS_STRING(release), &header, sizeof header), payload, payload_bytes);
    return release;
}

DEFINE_MODULE(_wire, METHOD(decode_frame), METHOD(encode_frame), METHOD(split_release), METHOD(encode_release))
