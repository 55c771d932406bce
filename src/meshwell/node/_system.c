/* System calls on sockets, timers and eventfds, without an exception or a GIL release for each. */
#include "native.h"
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

enum { MAX_READ_BYTES = 1 << 18 };

static PyObject *receive_bytes(PyObject *self, PyObject *args) {
    static char buffer[MAX_READ_BYTES]; /* protected by the GIL */
    int descriptor;
    Py_ssize_t max_bytes;
    if (!PyArg_ParseTuple(args, "in", &descriptor, &max_bytes)) return NULL;
    REQUIRE(max_bytes > 0);
    ssize_t byte_count = recv(descriptor, buffer, Py_MIN(max_bytes, MAX_READ_BYTES), MSG_DONTWAIT);
    if (byte_count == 0) return PyErr_Format(PyExc_ConnectionResetError, "the peer closed the connection");
    if (byte_count < 0 && errno != EAGAIN && errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError);
    return PyBytes_FromStringAndSize(buffer, Py_MAX(0, byte_count));
}

static PyObject *send_messages(PyObject *self, PyObject *args) {
    PyObject *messages;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &messages)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(messages), total_bytes = 0;
    REQUIRE(count <= 1024);
    struct { int descriptor; const char *data; Py_ssize_t size, sent_bytes; } items[count + 1];
    for (Py_ssize_t i = 0; i < count; i++)
        if (!PyArg_Parse(PyList_GET_ITEM(messages, i), "(iy#)", &items[i].descriptor, &items[i].data,
                         &items[i].size))
            return NULL;
    for (Py_ssize_t i = 0; i < count; i++) {
        ssize_t result = send(items[i].descriptor, items[i].data, items[i].size, MSG_DONTWAIT | MSG_NOSIGNAL);
        total_bytes += items[i].sent_bytes = Py_MAX(0, result);
    }
    PyObject *remainders = PyList_New(0);
    for (Py_ssize_t i = 0; remainders && i < count; i++) {
        if (items[i].sent_bytes == items[i].size) continue;
        PyObject *remainder = Py_BuildValue("iy#", items[i].descriptor, items[i].data + items[i].sent_bytes,
                                            items[i].size - items[i].sent_bytes);
        if (!remainder || PyList_Append(remainders, remainder) < 0) Py_CLEAR(remainders);
        Py_XDECREF(remainder);
    }
    return remainders ? Py_BuildValue("nN", total_bytes, remainders) : NULL;
}

static PyObject *create_timer(PyObject *self, PyObject *args) {
    int descriptor = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC);
    return descriptor < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(descriptor);
}

static PyObject *set_timer(PyObject *self, PyObject *args) {
    int descriptor;
    double delay_s;
    if (!PyArg_ParseTuple(args, "id", &descriptor, &delay_s)) return NULL;
    int64_t delay_ns = delay_s > 0 ? delay_s * 1e9 + 1 : 1; /* 0 would disarm the timer */
    struct itimerspec setting = {.it_value = {delay_ns / 1000000000, delay_ns % 1000000000}};
    if (timerfd_settime(descriptor, 0, &setting, NULL)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *signal_and_wait(PyObject *self, PyObject *args) {
    int signal_descriptor, wait_descriptor, result;
    if (!PyArg_ParseTuple(args, "ii", &signal_descriptor, &wait_descriptor)) return NULL;
    eventfd_t count;
    Py_BEGIN_ALLOW_THREADS
    result = eventfd_write(signal_descriptor, 1);
    if (result == 0)
        do result = eventfd_read(wait_descriptor, &count);
        while (result < 0 && errno == EINTR);
    Py_END_ALLOW_THREADS
    if (result < 0) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

DEFINE_MODULE(_system, METHOD(signal_and_wait), METHOD(create_timer), METHOD(set_timer),
              METHOD(receive_bytes), METHOD(send_messages))
