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
              METHOD(receive_bytes))
