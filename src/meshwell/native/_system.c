/* The timer of the rounds, and the process of node.heartbeat. */
#include "native.h"
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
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

static struct {
    _Atomic double first_s, last_s; /* written in this order, and read in the other */
    double interval_s, max_gap_s;
    pid_t parent_pid;
    _Alignas(16) char stack[1 << 15];
} heartbeat;

/* It shares the parent's thread-local storage, so it calls only wrappers that keep no state. */
static int run_heartbeat(void *unused) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_NAME, "heartbeat");
    setsid();
    struct timespec now, interval = {heartbeat.interval_s, fmod(heartbeat.interval_s, 1) * 1e9};
    while (getppid() == heartbeat.parent_pid) {
        clock_gettime(CLOCK_MONOTONIC, &now);
        double now_s = now.tv_sec + 1e-9 * now.tv_nsec;
        if (now_s - heartbeat.last_s > heartbeat.max_gap_s) heartbeat.first_s = now_s;
        heartbeat.last_s = now_s;
        syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &interval, NULL);
    }
    return 0;
}

static PyObject *start_heartbeat(PyObject *self, PyObject *args) {
    int shares_files;
    if (!PyArg_ParseTuple(args, "ddp", &heartbeat.interval_s, &heartbeat.max_gap_s, &shares_files)) return NULL;
    heartbeat.last_s = -INFINITY;
    heartbeat.parent_pid = getpid();
    sigset_t all_signals, old_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals); /* The child must run no handler. */
    int flags = CLONE_VM | (shares_files ? CLONE_FILES : 0);
    int pid = clone(run_heartbeat, heartbeat.stack + sizeof heartbeat.stack, flags, NULL);
    PyObject *result = pid < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(pid);
    pthread_sigmask(SIG_SETMASK, &old_signals, NULL);
    return result;
}

static PyObject *read_heartbeat(PyObject *self, PyObject *args) {
    double last_s = heartbeat.last_s;
    return Py_BuildValue("dd", (double)heartbeat.first_s, last_s);
}

DEFINE_MODULE(_system, METHOD(create_timer), METHOD(set_timer), METHOD(start_heartbeat), METHOD(read_heartbeat))
