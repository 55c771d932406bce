/* Samples the running Python function and instruction address of the calling thread.
 *
 * `perf` cannot name Python 3.11's functions, and a tracing profiler would warm the caches and
 * disable the interpreter's specializations. profile_functions.py builds and uses this library. */
#define _GNU_SOURCE
#include <Python.h>
#include <fcntl.h>
#include <internal/pycore_frame.h>
#include <linux/perf_event.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <ucontext.h>

enum { MAX_SAMPLE_COUNT = 1 << 16 };

static struct { PyCodeObject *code; long offset, address; } samples[MAX_SAMPLE_COUNT];
static int sample_count;
static __thread PyThreadState *thread_state __attribute__((tls_model("initial-exec")));

static void record_sample(int signal_number, siginfo_t *info, void *context) {
    /* `current_frame` is briefly uninitialized on entry to the interpreter, so the kernel reads it. */
    _PyInterpreterFrame frame = {0};
    process_vm_readv(getpid(), &(struct iovec){&frame, sizeof frame}, 1,
                     &(struct iovec){thread_state->cframe->current_frame, sizeof frame}, 1, 0);
    int index = __atomic_fetch_add(&sample_count, 1, __ATOMIC_RELAXED) % MAX_SAMPLE_COUNT;
    samples[index].code = frame.f_code;
    samples[index].offset = (long)frame.prev_instr;
    samples[index].address = ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
}

int start_sampling(long period_ns) {
    thread_state = PyThreadState_Get();
    struct sigaction action = {.sa_sigaction = record_sample, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigaction(SIGPROF, &action, NULL);
    struct perf_event_attr event = {.size = sizeof event, .type = PERF_TYPE_SOFTWARE,
        .config = PERF_COUNT_SW_CPU_CLOCK, .sample_period = period_ns, .exclude_kernel = 1};
    int descriptor = syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
    fcntl(descriptor, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()});
    fcntl(descriptor, F_SETSIG, SIGPROF);
    return fcntl(descriptor, F_SETFL, O_ASYNC);
}

void clear_samples(void) { sample_count = 0; }

int copy_samples(void *output) {
    int count = Py_MIN(sample_count, MAX_SAMPLE_COUNT);
    memcpy(output, samples, count * sizeof *samples);
    return count;
}
