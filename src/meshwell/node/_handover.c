/* Hands control from a writer thread to the event loop, with one release of the GIL.
 *
 * With two calls, the thread would need the GIL in between, just as the woken loop takes it. */
#include "native.h"

#include <errno.h>
#include <sys/eventfd.h>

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

DEFINE_MODULE(_handover, METHOD(signal_and_wait))
