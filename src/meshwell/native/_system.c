/* The timer of the rounds. */
#include "native.h"
#include <sys/timerfd.h>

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

DEFINE_MODULE(_system, METHOD(create_timer), METHOD(set_timer))
