/* The state of one open connection, and the entry points of the frame codec. `_link.pyi` documents
 * both. The state is native because a learner wakes with cold caches: see journal/cpu-per-round.md.
 *
 * Time is counted in ticks, the rounds that this process has run, so its own pauses are not taken
 * for a neighbor's silence. */
#include "wire.h"
#include <structmember.h>

enum {
    SILENCE_TIMEOUT_TICKS = 15,
    MAX_UNACKNOWLEDGED_FRAMES = 25,
    MAX_UNACKNOWLEDGED_RELEASES = 4,
    MAX_RELEASE_AGE_TICKS = 3,
    MAX_FRAMES_PER_TICK = 64,
    KEPT_RELEASE_COUNT = 2,
};
enum { ROLE_CHANGED = 1, EVIDENCE_CHANGED = 2, ECHO_CHANGED = 4 };

typedef struct {
    PyObject *ages, *payload; /* NULL until a release arrives */
    int64_t arrival_tick, schedule_round;
} KeptRelease;

typedef struct {
    PyObject_HEAD
    char has_frame, is_contributor, is_selected_by_peer, is_selected, is_recipient;
    uint8_t degree;
    int frame_count_in_tick;
    int64_t last_heard_tick, last_selected_tick;
    Py_ssize_t payload_bytes;
    double wall_offset_s;
    uint64_t sent_sequence, received_sequence, acknowledged_sequence;
    uint64_t release_sequences[MAX_UNACKNOWLEDGED_RELEASES]; /* the last sent, oldest first */
    KeptRelease releases[KEPT_RELEASE_COUNT];                /* newest first */
    char echo[EVIDENCE_BYTES], peer_evidence[EVIDENCE_BYTES], peer_echo[EVIDENCE_BYTES];
} Link;

static PyObject *create_link(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Link *link = (Link *)type->tp_alloc(type, 0);
    if (!link) return NULL;
    if (!PyArg_ParseTuple(args, "LO&n", &link->last_heard_tick, convert_evidence, link->echo,
                          &link->payload_bytes))
        Py_CLEAR(link);
    else
        link->last_selected_tick = link->last_heard_tick;
    return (PyObject *)link;
}

static void clear_release(KeptRelease *release) {
    Py_CLEAR(release->ages);
    Py_CLEAR(release->payload);
}

static void free_link(Link *link) {
    for (int index = 0; index < KEPT_RELEASE_COUNT; index++) clear_release(link->releases + index);
    Py_TYPE(link)->tp_free(link);
}

/* Returns 0 after raising an exception. */
static int keep_release(Link *link, const char *data, Py_ssize_t size, int64_t tick) {
    const ReleaseHeader *header = check_release(data, size, link->payload_bytes);
    if (!header) return 0;
    Py_ssize_t slot_count = header->slot_count;
    KeptRelease release = {
        PyBytes_FromStringAndSize(header->ages, slot_count),
        PyBytes_FromStringAndSize(header->ages + slot_count, size - sizeof *header - slot_count),
        tick, header->schedule_round};
    if (!release.ages || !release.payload) return clear_release(&release), 0;
    clear_release(link->releases + KEPT_RELEASE_COUNT - 1);
    memmove(link->releases + 1, link->releases, (KEPT_RELEASE_COUNT - 1) * sizeof release);
    link->releases[0] = release;
    return 1;
}

/* Copies `source` to `field`, and returns whether that changed it. */
static int update_evidence(char *field, const char *source) {
    if (!memcmp(field, source, EVIDENCE_BYTES)) return 0;
    memcpy(field, source, EVIDENCE_BYTES);
    return 1;
}

static PyObject *accept_frame(PyObject *self, PyObject *args) {
    Link *link = (Link *)self;
    const char *data;
    Py_ssize_t size;
    long long tick;
    double monotonic_s;
    if (!PyArg_ParseTuple(args, "y#Ld", &data, &size, &tick, &monotonic_s)) return NULL;
    const FrameHeader *frame = check_frame(data, size);
    if (!frame) return NULL;
    link->frame_count_in_tick = tick == link->last_heard_tick ? link->frame_count_in_tick + 1 : 1;
    link->last_heard_tick = tick;
    if (link->frame_count_in_tick > MAX_FRAMES_PER_TICK)
        return raise_protocol_error("more than %d frames in one round", MAX_FRAMES_PER_TICK);
    if (frame->acknowledged_sequence > link->sent_sequence)
        return raise_protocol_error("frame acknowledges sequence %llu, but only %llu were sent",
                                    frame->acknowledged_sequence, link->sent_sequence);
    if (frame->sequence <= link->received_sequence) return PyLong_FromLong(0);
    Py_ssize_t release_size = size - sizeof *frame;
    if (release_size && !keep_release(link, frame->release, release_size, tick)) return NULL;

    int changes = 0;
    if (!link->has_frame || link->is_contributor != !!frame->is_contributor ||
        link->is_selected_by_peer != !!frame->is_selected)
        changes |= ROLE_CHANGED;
    if (update_evidence(link->peer_evidence, frame->evidence)) changes |= EVIDENCE_CHANGED;
    if (update_evidence(link->peer_echo, frame->echo)) changes |= ECHO_CHANGED;
    link->has_frame = 1;
    link->is_contributor = !!frame->is_contributor;
    link->is_selected_by_peer = !!frame->is_selected;
    link->degree = frame->degree;
    link->wall_offset_s = frame->wall_s - monotonic_s;
    link->received_sequence = frame->sequence;
    link->acknowledged_sequence = Py_MAX(link->acknowledged_sequence, frame->acknowledged_sequence);
    return PyLong_FromLong(changes);
}

static void merge_ages(uint8_t *restrict ages, const uint8_t *restrict other, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++) ages[i] = Py_MIN(ages[i], other[i]);
}

static PyObject *select_release(PyObject *self, PyObject *args) {
    long long tick, schedule_round;
    PyObject *ages;
    if (!PyArg_ParseTuple(args, "LLY", &tick, &schedule_round, &ages)) return NULL;
    for (int index = 0; index < KEPT_RELEASE_COUNT; index++) {
        KeptRelease *release = ((Link *)self)->releases + index;
        int64_t age_ticks = tick - release->arrival_tick;
        int is_early = age_ticks == 1 && release->schedule_round == schedule_round;
        if (!release->payload || is_early || age_ticks > MAX_RELEASE_AGE_TICKS) continue;
        merge_ages((uint8_t *)PyByteArray_AS_STRING(ages), (uint8_t *)PyBytes_AS_STRING(release->ages),
                   Py_MIN(PyByteArray_GET_SIZE(ages), PyBytes_GET_SIZE(release->ages)));
        return Py_NewRef(release->payload);
    }
    Py_RETURN_NONE;
}

static PyObject *create_frame(PyObject *self, PyObject *args) {
    Link *link = (Link *)self;
    FrameHeader frame = {.version = WIRE_VERSION, .is_selected = link->is_selected};
    const char *release;
    Py_ssize_t release_size;
    double wall_s;
    if (!PyArg_ParseTuple(args, "y#bbdO&", &release, &release_size, &frame.is_contributor,
                          &frame.degree, &wall_s, convert_evidence, frame.evidence))
        return NULL;
    frame.wall_s = wall_s;
    frame.sequence = ++link->sent_sequence;
    frame.acknowledged_sequence = link->received_sequence;
    memcpy(frame.echo, link->echo, EVIDENCE_BYTES);
    uint64_t *window = link->release_sequences;
    if (!link->is_recipient || window[0] > link->acknowledged_sequence) release_size = 0;
    if (release_size) {
        memmove(window, window + 1, (MAX_UNACKNOWLEDGED_RELEASES - 1) * sizeof *window);
        window[MAX_UNACKNOWLEDGED_RELEASES - 1] = frame.sequence;
    }
    return join_parts(&frame, sizeof frame, release, release_size, "", 0);
}

static PyObject *has_timed_out(PyObject *self, PyObject *args) {
    Link *link = (Link *)self;
    long long tick;
    if (!PyArg_ParseTuple(args, "L", &tick)) return NULL;
    return PyBool_FromLong(tick - link->last_heard_tick > SILENCE_TIMEOUT_TICKS ||
                           link->sent_sequence - link->acknowledged_sequence > MAX_UNACKNOWLEDGED_FRAMES);
}

static PyObject *get_delay_rounds(Link *link, void *closure) {
    int64_t unacknowledged_count = link->sent_sequence - link->acknowledged_sequence;
    return PyFloat_FromDouble(Py_MAX(0, unacknowledged_count - 1) / 2.0);
}

static PyObject *get_schedule_round(Link *link, void *closure) {
    if (!link->releases[0].payload) Py_RETURN_NONE;
    return PyLong_FromLongLong(link->releases[0].schedule_round);
}

static PyObject *get_evidence_field(PyObject *self, void *offset) {
    return PyBytes_FromStringAndSize((char *)self + (size_t)offset, EVIDENCE_BYTES);
}

#define MEMBER(name, type, flags) {#name, type, offsetof(Link, name), flags}
#define EVIDENCE_FIELD(name) {#name, get_evidence_field, .closure = (void *)offsetof(Link, name)}

static PyTypeObject link_type = {
    PyVarObject_HEAD_INIT(NULL, 0) .tp_name = "meshwell.gossip.Link",
    .tp_basicsize = sizeof(Link),
    .tp_new = create_link,
    .tp_dealloc = (destructor)free_link,
    .tp_methods = (PyMethodDef[]){METHOD(accept_frame), METHOD(select_release), METHOD(create_frame),
                                  METHOD(has_timed_out), {0}},
    .tp_members = (PyMemberDef[]){
        MEMBER(has_frame, T_BOOL, READONLY), MEMBER(is_contributor, T_BOOL, READONLY),
        MEMBER(is_selected_by_peer, T_BOOL, READONLY), MEMBER(degree, T_UBYTE, READONLY),
        MEMBER(wall_offset_s, T_DOUBLE, READONLY), MEMBER(is_selected, T_BOOL, 0),
        MEMBER(is_recipient, T_BOOL, 0), MEMBER(last_selected_tick, T_LONGLONG, 0), {0}},
    .tp_getset = (PyGetSetDef[]){{"delay_rounds", (getter)get_delay_rounds},
                                 {"schedule_round", (getter)get_schedule_round},
                                 EVIDENCE_FIELD(peer_evidence), EVIDENCE_FIELD(peer_echo), {0}},
};

static PyObject *pack_frame(PyObject *self, PyObject *args) {
    FrameHeader frame = {.version = WIRE_VERSION};
    unsigned long long sequence, acknowledged_sequence;
    double wall_s;
    const char *release;
    Py_ssize_t release_size;
    if (!PyArg_ParseTuple(args, "bbbKKdO&O&y#", &frame.is_contributor, &frame.is_selected, &frame.degree,
                          &sequence, &acknowledged_sequence, &wall_s, convert_evidence, frame.evidence,
                          convert_evidence, frame.echo, &release, &release_size))
        return NULL;
    frame.sequence = sequence, frame.acknowledged_sequence = acknowledged_sequence, frame.wall_s = wall_s;
    return join_parts(&frame, sizeof frame, release, release_size, "", 0);
}

static PyObject *unpack_frame(PyObject *self, PyObject *args) {
    const char *data;
    Py_ssize_t size, evidence_size = EVIDENCE_BYTES;
    const FrameHeader *frame;
    if (!PyArg_ParseTuple(args, "y#", &data, &size) || !(frame = check_frame(data, size))) return NULL;
    return Py_BuildValue("NNiKKdy#y#y#", PyBool_FromLong(frame->is_contributor),
                         PyBool_FromLong(frame->is_selected), frame->degree, frame->sequence,
                         frame->acknowledged_sequence, frame->wall_s, frame->evidence, evidence_size,
                         frame->echo, evidence_size, frame->release, size - sizeof *frame);
}

static PyObject *pack_release(PyObject *self, PyObject *args) {
    unsigned long long round;
    long long schedule_round;
    BUFFER(ages); BUFFER(payload);
    if (!PyArg_ParseTuple(args, "KLy*y*", &round, &schedule_round, &ages, &payload)) return NULL;
    REQUIRE(ages.len <= UINT16_MAX);
    ReleaseHeader header = {round, schedule_round, ages.len};
    return join_parts(&header, sizeof header, ages.buf, ages.len, payload.buf, payload.len);
}

static PyObject *unpack_release(PyObject *self, PyObject *args) {
    const char *data;
    Py_ssize_t size;
    const ReleaseHeader *header;
    if (!PyArg_ParseTuple(args, "y#", &data, &size) || !(header = check_release(data, size, -1)))
        return NULL;
    Py_ssize_t slot_count = header->slot_count;
    return Py_BuildValue("KLy#y#", header->round, header->schedule_round, header->ages, slot_count,
                         header->ages + slot_count, size - sizeof *header - slot_count);
}

static PyObject *split_frames(PyObject *self, PyObject *args) {
    const char *data;
    Py_ssize_t size, max_frame_bytes, max_count;
    if (!PyArg_ParseTuple(args, "y#nn", &data, &size, &max_frame_bytes, &max_count)) return NULL;
    PyObject *frames = PyList_New(0);
    const char *end = data + size;
    uint32_t length;
    while (frames && PyList_GET_SIZE(frames) != max_count && end - data >= (Py_ssize_t)sizeof length) {
        memcpy(&length, data, sizeof length);
        const char *start = data + sizeof length;
        if (length > max_frame_bytes) {
            Py_DECREF(frames);
            return raise_protocol_error("frame of %u bytes exceeds the limit %zd", length, max_frame_bytes);
        }
        if (length > end - start) break;
        PyObject *frame = PyBytes_FromStringAndSize(start, length);
        if (!frame || PyList_Append(frames, frame) < 0) Py_CLEAR(frames);
        Py_XDECREF(frame);
        data = start + length;
    }
    return frames ? Py_BuildValue("Ny#", frames, data, end - data) : NULL;
}

static PyMethodDef functions[] = {METHOD(pack_frame), METHOD(unpack_frame), METHOD(pack_release),
                                  METHOD(unpack_release), METHOD(split_frames), {0}};

PyMODINIT_FUNC PyInit__link(void) {
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_link", NULL, -1, functions};
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &link_type) || PyModule_AddIntMacro(module, WIRE_VERSION) ||
                   PyModule_AddIntMacro(module, EVIDENCE_BYTES) || PyModule_AddIntMacro(module, ROLE_CHANGED) ||
                   PyModule_AddIntMacro(module, EVIDENCE_CHANGED) || PyModule_AddIntMacro(module, ECHO_CHANGED) ||
                   PyModule_AddIntConstant(module, "HEADER_BYTES", sizeof(FrameHeader) + sizeof(ReleaseHeader))))
        Py_CLEAR(module);
    return module;
}
