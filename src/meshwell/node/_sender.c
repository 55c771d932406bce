/* Sends each frame of a round at its own time, from a thread that does not hold the GIL. */
#include "native.h"
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

enum { MAX_MESSAGE_COUNT = 1024, GAP_SHAPE = 2, TIME_SLICE_NS = 100000 };
/* Of the mean gap. The latency of a wake-up depends most on the load after a very short sleep. */
#define MIN_GAP 0.2

typedef struct {
    int descriptor; /* -1 once cancelled */
    int64_t offset_ns;
    PyObject *data; /* bytes, which are immutable, so the thread reads them without the GIL */
    Py_ssize_t sent_bytes;
} Message;

typedef struct {
    PyObject_HEAD
    int timer, remainder_event;
    pthread_mutex_t mutex; /* protects the fields below, and is held while the thread sends */
    Message *messages;     /* in order of offset_ns */
    int message_count, next_index, has_remainder, is_stopped;
    int64_t start_ns, end_ns, due_ns;
    int64_t total_latency_ns; /* from due_ns to the send, over the submitted messages */
} SendQueue;

static int64_t read_clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void arm_timer(SendQueue *self, int64_t due_ns) {
    struct itimerspec setting = {.it_value = {due_ns / 1000000000, due_ns % 1000000000}};
    timerfd_settime(self->timer, TFD_TIMER_ABSTIME, &setting, NULL);
}

static void free_messages(Message *messages, int count) {
    for (int i = 0; i < count; i++) Py_DECREF(messages[i].data);
    PyMem_Free(messages);
}

/* From Linux 6.12, a waking thread preempts one with a longer time slice. Earlier kernels ignore
 * the request. It needs no privilege, and leaves the thread's share of the processor unchanged. */
static void request_short_time_slice(void) {
    struct {
        uint32_t size, policy;
        uint64_t flags;
        int32_t nice, priority;
        uint64_t runtime_ns, deadline_ns, period_ns;
    } attributes; /* struct sched_attr, which glibc declares only from 2.41 */
    if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0)) return;
    attributes.runtime_ns = TIME_SLICE_NS;
    syscall(SYS_sched_setattr, 0, &attributes, 0);
}

/* Returns whether there is a remainder. */
static int send_message(Message *message) {
    Py_ssize_t size = PyBytes_GET_SIZE(message->data);
    ssize_t result = send(message->descriptor, PyBytes_AS_STRING(message->data), size, MSG_DONTWAIT | MSG_NOSIGNAL);
    message->sent_bytes = Py_MAX(0, result);
    return message->sent_bytes < size;
}

/* Returns the next message, and schedules the one after it from `now_ns`. With absolute times, the
 * frames that became due during a stall would leave back to back. */
static Message *take_next_message(SendQueue *self, int64_t now_ns) {
    Message *message = &self->messages[self->next_index++];
    if (self->next_index < self->message_count) {
        self->due_ns = now_ns + message[1].offset_ns - message->offset_ns;
        arm_timer(self, self->due_ns);
    }
    return message;
}

static void complete_send(SendQueue *self, int has_remainder) {
    self->end_ns = read_clock_ns();
    self->has_remainder |= has_remainder;
    if (self->has_remainder && self->next_index == self->message_count) eventfd_write(self->remainder_event, 1);
}

static void handle_timer(SendQueue *self) {
    int64_t now_ns = read_clock_ns();
    self->total_latency_ns += now_ns - self->due_ns;
    Message *message = take_next_message(self, now_ns);
    complete_send(self, message->descriptor >= 0 && send_message(message));
}

static PyObject *run_sends(SendQueue *self, PyObject *args) {
    Py_BEGIN_ALLOW_THREADS
    request_short_time_slice();
    for (int is_stopped = 0; !is_stopped;) {
        uint64_t expiration_count;
        if (read(self->timer, &expiration_count, sizeof expiration_count) < 0) continue; /* EINTR */
        pthread_mutex_lock(&self->mutex);
        if (!(is_stopped = self->is_stopped)) handle_timer(self);
        pthread_mutex_unlock(&self->mutex);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *stop_sends(SendQueue *self, PyObject *args) {
    pthread_mutex_lock(&self->mutex);
    self->is_stopped = 1;
    arm_timer(self, 1);
    pthread_mutex_unlock(&self->mutex);
    Py_RETURN_NONE;
}

static PyObject *submit_messages(SendQueue *self, PyObject *args) {
    PyObject *items, *offsets;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &items, &PyList_Type, &offsets)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(items);
    REQUIRE(count <= MAX_MESSAGE_COUNT && count == PyList_GET_SIZE(offsets));
    REQUIRE(!self->messages && !self->is_stopped);
    Message *messages = PyMem_New(Message, count);
    if (!messages) return PyErr_NoMemory();
    for (int i = 0; i < count; i++) {
        Message message = {.offset_ns = 1e9 * PyFloat_AsDouble(PyList_GET_ITEM(offsets, i))};
        if (PyErr_Occurred() ||
            !PyArg_Parse(PyList_GET_ITEM(items, i), "(iS)", &message.descriptor, &message.data)) {
            free_messages(messages, i);
            return NULL;
        }
        Py_INCREF(message.data);
        int index = i;
        for (; index && messages[index - 1].offset_ns > message.offset_ns; index--)
            messages[index] = messages[index - 1];
        messages[index] = message;
    }
    pthread_mutex_lock(&self->mutex);
    self->messages = messages;
    self->message_count = count;
    self->total_latency_ns = 0;
    self->start_ns = self->end_ns = read_clock_ns();
    if (count) {
        Message *message = take_next_message(self, self->start_ns);
        /* A send can yield the processor, and the thread must not wait for the mutex meanwhile. */
        pthread_mutex_unlock(&self->mutex);
        int has_remainder = send_message(message);
        pthread_mutex_lock(&self->mutex);
        complete_send(self, has_remainder);
    }
    pthread_mutex_unlock(&self->mutex);
    Py_RETURN_NONE;
}

static PyObject *cancel_messages(SendQueue *self, PyObject *args) {
    int descriptor;
    if (!PyArg_ParseTuple(args, "i", &descriptor)) return NULL;
    pthread_mutex_lock(&self->mutex);
    for (int i = 0; i < self->message_count; i++)
        if (self->messages[i].descriptor == descriptor) self->messages[i].descriptor = -1;
    pthread_mutex_unlock(&self->mutex);
    Py_RETURN_NONE;
}

static PyObject *take_report(SendQueue *self, PyObject *args) {
    Message *messages = self->messages;
    int count = self->message_count;
    pthread_mutex_lock(&self->mutex);
    int is_complete = messages && self->next_index == count;
    if (is_complete) {
        self->messages = NULL;
        self->message_count = self->next_index = self->has_remainder = 0;
    }
    pthread_mutex_unlock(&self->mutex);
    if (!is_complete) Py_RETURN_NONE;
    Py_ssize_t total_bytes = 0;
    PyObject *remainders = PyList_New(0);
    for (Message *message = messages; remainders && message < messages + count; message++) {
        total_bytes += message->sent_bytes;
        Py_ssize_t unsent_bytes = PyBytes_GET_SIZE(message->data) - message->sent_bytes;
        if (!unsent_bytes || message->descriptor < 0) continue;
        PyObject *remainder = Py_BuildValue("iy#", message->descriptor,
                                            PyBytes_AS_STRING(message->data) + message->sent_bytes, unsent_bytes);
        if (!remainder || PyList_Append(remainders, remainder) < 0) Py_CLEAR(remainders);
        Py_XDECREF(remainder);
    }
    free_messages(messages, count);
    if (!remainders) return NULL;
    return Py_BuildValue("nddN", total_bytes, 1e-9 * (self->end_ns - self->start_ns),
                         1e-9 * self->total_latency_ns, remainders);
}

static PyObject *create_queue(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int remainder_event;
    if (!PyArg_ParseTuple(args, "i", &remainder_event)) return NULL;
    SendQueue *self = (SendQueue *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->remainder_event = remainder_event;
    pthread_mutex_init(&self->mutex, NULL);
    if ((self->timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) < 0) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static void free_queue(SendQueue *self) {
    if (self->timer >= 0) close(self->timer);
    free_messages(self->messages, self->message_count);
    pthread_mutex_destroy(&self->mutex);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject queue_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "meshwell.node._sender.SendQueue",
    .tp_basicsize = sizeof(SendQueue),
    .tp_new = create_queue,
    .tp_dealloc = (destructor)free_queue,
    .tp_methods = (PyMethodDef[]){METHOD(run_sends), METHOD(stop_sends), METHOD(submit_messages),
                                  METHOD(cancel_messages), METHOD(take_report), {NULL}},
};

static PyObject *draw_offsets_s(PyObject *module, PyObject *args) {
    int count;
    double mean_span_s, offsets_s[MAX_MESSAGE_COUNT], offset_s = 0;
    if (!PyArg_ParseTuple(args, "id", &count, &mean_span_s)) return NULL;
    REQUIRE(0 <= count && count <= MAX_MESSAGE_COUNT);
    struct { uint32_t index, factors[GAP_SHAPE]; } words[count + 1];
    for (size_t filled_bytes = 0, size = count * sizeof *words; filled_bytes < size;) {
        ssize_t result = getrandom((char *)words + filled_bytes, size - filled_bytes, 0);
        if (result < 0 && errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError);
        filled_bytes += Py_MAX(0, result);
    }
    offsets_s[0] = 0;
    for (int i = 1; i < count; i++) {
        float product = 1;
        for (int j = 0; j < GAP_SHAPE; j++) product *= (words[i].factors[j] + 0.5f) * 0x1p-32f;
        double gamma_value = -compute_log2(product) * M_LN2 / GAP_SHAPE; /* with mean 1 */
        offset_s += (MIN_GAP + (1 - MIN_GAP) * gamma_value) * mean_span_s / (count - 1);
        int index = words[i].index % (i + 1); /* the inside-out Fisher-Yates shuffle */
        if (index < i) offsets_s[i] = offsets_s[index];
        offsets_s[index] = offset_s;
    }
    PyObject *offsets = PyList_New(count);
    for (int i = 0; offsets && i < count; i++) {
        PyObject *offset = PyFloat_FromDouble(offsets_s[i]);
        if (offset) PyList_SET_ITEM(offsets, i, offset);
        else Py_CLEAR(offsets);
    }
    return offsets;
}

static PyMethodDef methods[] = {METHOD(draw_offsets_s), {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_sender", NULL, -1, methods};

PyMODINIT_FUNC PyInit__sender(void) {
    PyObject *result = PyModule_Create(&module);
    if (result && PyModule_AddType(result, &queue_type) < 0) Py_CLEAR(result);
    return result;
}
