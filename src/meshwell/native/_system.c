/* The system calls of a round. None blocks, so they keep the GIL, and "try again" is no exception. */
#include "native.h"
#include <sys/socket.h>
#include <sys/timerfd.h>

enum { MAX_RECEIVED_BYTES = 1 << 16 };

static PyObject *receive_bytes(PyObject *self, PyObject *args) {
    char data[MAX_RECEIVED_BYTES];
    int descriptor, max_count;
    if (!PyArg_ParseTuple(args, "ii", &descriptor, &max_count)) return NULL;
    REQUIRE(0 < max_count && max_count <= MAX_RECEIVED_BYTES);
    ssize_t count = recv(descriptor, data, max_count, MSG_DONTWAIT);
    if (count == 0) return PyErr_Format(PyExc_ConnectionResetError, "the peer closed the connection");
    if (count < 0 && errno != EAGAIN) return PyErr_SetFromErrno(PyExc_OSError);
    return PyBytes_FromStringAndSize(data, Py_MAX(count, 0));
}

static PyObject *create_timer(PyObject *self, PyObject *args) {
    int descriptor = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
    return descriptor < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(descriptor);
}

static PyObject *set_timer(PyObject *self, PyObject *args) {
    int descriptor;
    double delay_s;
    if (!PyArg_ParseTuple(args, "id", &descriptor, &delay_s)) return NULL;
    REQUIRE(delay_s < 1e9);
    int64_t delay_ns = delay_s > 1e-9 ? 1e9 * delay_s : 1; /* 0 would disarm the timer. */
    struct itimerspec setting = {.it_value = {delay_ns / 1000000000, delay_ns % 1000000000}};
    if (timerfd_settime(descriptor, 0, &setting, NULL) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

DEFINE_MODULE(_system, METHOD(receive_bytes), METHOD(create_timer), METHOD(set_timer))
