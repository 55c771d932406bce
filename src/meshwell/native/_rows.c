/* Elementwise operations on the columns of a batch. See _rows.pyi. */
#include "native.h"

/* As in `RowOutcome` and `RowGroup`. */
enum { NO_TIME, NO_ID, BEFORE_FENCE, FUTURE_TIME, OLD_TRANSACTION, LOCAL_ONLY, LOST_ID,
       SCHEDULED, LATE, DUPLICATE, OUTCOME_COUNT };
enum { GROUP_SCHEDULED, GROUP_LATE, GROUP_FENCED, GROUP_DUPLICATE };
enum { CONTENT_CHANGED = 0x80, FLAG_SET_COUNT = 64 }; /* as in id_rules.py */

static PyObject *mask_times(PyObject *self, PyObject *args) {
    BUFFER(times); BUFFER(start_times); BUFFER(ids);
    double after, until;
    if (!PyArg_ParseTuple(args, "y*y*y*dd", &times, &start_times, &ids, &after, &until)) return NULL;
    REQUIRE(times.len % sizeof(double) == 0 && start_times.len == times.len && ids.len == times.len);
    const double *time = times.buf, *start = start_times.buf;
    const uint64_t *id = ids.buf;
    PyObject *result = NULL;
    Py_ssize_t masked_count = 0;
    for (Py_ssize_t i = 0; i < COUNT(times, double); i++) {
        if (id[i] && after < start[i] && after < time[i] && time[i] <= until) continue;
        if (!result && !(result = PyBytes_FromStringAndSize(times.buf, times.len))) return NULL;
        int cause = isnan(time[i]) || isnan(start[i]) ? NO_TIME
                    : !id[i] ? NO_ID : time[i] > until ? FUTURE_TIME : BEFORE_FENCE;
        uint64_t nan_bits = UINT64_C(0x7FF8) << 48 | cause;
        memcpy((double *)PyBytes_AS_STRING(result) + i, &nan_bits, sizeof nan_bits);
        masked_count++;
    }
    return Py_BuildValue("Nn", result ?: Py_NewRef(times.obj), masked_count);
}

static PyObject *classify_rows(PyObject *self, PyObject *args) {
    BUFFER(labels); BUFFER(times);
    double limit;
    if (!PyArg_ParseTuple(args, "y*y*d", &labels, &times, &limit)) return NULL;
    REQUIRE(COUNT(times, double) == labels.len);
    PyObject *result = PyBytes_FromStringAndSize(NULL, labels.len);
    const uint8_t *label = labels.buf;
    const double *time = times.buf;
    for (Py_ssize_t i = 0; result && i < labels.len; i++)
        PyBytes_AS_STRING(result)[i] = 3 * label[i] + (time[i] > limit ? 0 : time[i] <= limit ? 1 : 2);
    return result;
}

static PyObject *find_time_range(PyObject *self, PyObject *args) {
    BUFFER(times);
    if (!PyArg_ParseTuple(args, "y*", &times)) return NULL;
    REQUIRE(times.len % sizeof(double) == 0);
    double earliest = INFINITY, latest = -INFINITY;
    int has_nan = 0;
    for (const double *time = times.buf, *end = time + COUNT(times, double); time < end; time++) {
        earliest = *time < earliest ? *time : earliest, latest = *time > latest ? *time : latest;
        has_nan |= isnan(*time);
    }
    return Py_BuildValue("ddO", earliest, latest, has_nan ? Py_True : Py_False);
}

static PyObject *count_outcomes(PyObject *self, PyObject *args) {
    BUFFER(groups); BUFFER(times);
    if (!PyArg_ParseTuple(args, "y*y*", &groups, &times)) return NULL;
    REQUIRE(COUNT(times, double) == groups.len);
    const uint8_t *group = groups.buf;
    const double *time = times.buf;
    Py_ssize_t counts[OUTCOME_COUNT] = {0};
    double earliest = INFINITY;
    for (Py_ssize_t i = 0; i < groups.len; i++) {
        uint8_t payload = ((const uint8_t *)times.buf)[8 * i];
        int cause = isnan(time[i]) && payload < LOST_ID ? payload : LOST_ID;
        if (group[i] == GROUP_LATE && time[i] < earliest) earliest = time[i];
        counts[group[i] == GROUP_FENCED || cause == LOCAL_ONLY ? cause
               : group[i] == GROUP_SCHEDULED ? SCHEDULED
               : group[i] == GROUP_LATE ? LATE : DUPLICATE]++;
    }
    return Py_BuildValue("(nnnnnnnnnn)d", counts[0], counts[1], counts[2], counts[3], counts[4],
                         counts[5], counts[6], counts[7], counts[8], counts[9], earliest);
}

static PyObject *apply_rules(PyObject *self, PyObject *args) {
    BUFFER(rules); BUFFER(classes); BUFFER(flags); BUFFER(times); BUFFER(ids); BUFFER(indexes); BUFFER(labels);
    Py_ssize_t field_count, scheduled_count = 0, changed_count = 0;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*y*n", &rules, &classes, &flags, &times, &ids, &indexes, &labels, &field_count))
        return NULL;
    Py_ssize_t count = labels.len, index_bytes = field_count * sizeof(uint16_t), row_bytes = 8 + 8 + index_bytes + 1;
    REQUIRE(classes.len == count && flags.len == count && COUNT(times, double) == count && COUNT(ids, uint64_t) == count);
    REQUIRE(field_count >= 0 && indexes.len == index_bytes * count);
    const uint8_t (*rule)[FLAG_SET_COUNT][2] = rules.buf, *class = classes.buf, *flag = flags.buf;
    for (Py_ssize_t i = 0; i < count; i++) {
        REQUIRE(class[i] < COUNT(rules, *rule));
        scheduled_count += rule[class[i]][flag[i] % FLAG_SET_COUNT][0] == GROUP_SCHEDULED;
        changed_count += flag[i] >= CONTENT_CHANGED;
    }
    PyObject *groups = PyBytes_FromStringAndSize(NULL, count), *training_labels = PyBytes_FromStringAndSize(NULL, count);
    PyObject *rows = PyBytes_FromStringAndSize(NULL, scheduled_count * row_bytes);
    for (Py_ssize_t i = 0, offset = 0; groups && training_labels && rows && i < count; i++) {
        const uint8_t *result = rule[class[i]][flag[i] % FLAG_SET_COUNT];
        PyBytes_AS_STRING(groups)[i] = result[0], PyBytes_AS_STRING(training_labels)[i] = result[1];
        if (result[0] != GROUP_SCHEDULED) continue;
        char *row = PyBytes_AS_STRING(rows) + offset;
        memcpy(row, (double *)times.buf + i, 8);
        memcpy(row + 8, (uint64_t *)ids.buf + i, 8);
        memcpy(row + 16, (char *)indexes.buf + i * index_bytes, index_bytes);
        row[16 + index_bytes] = ((char *)labels.buf)[i];
        offset += row_bytes;
    }
    return Py_BuildValue("NNNn", groups, training_labels, rows, changed_count);
}

static PyObject *are_rows_sorted(PyObject *self, PyObject *args) {
    BUFFER(rows);
    Py_ssize_t row_bytes;
    if (!PyArg_ParseTuple(args, "y*n", &rows, &row_bytes)) return NULL;
    REQUIRE(row_bytes >= (Py_ssize_t)sizeof(double) && rows.len % row_bytes == 0);
    double time, previous_time = -INFINITY;
    for (Py_ssize_t offset = 0; offset < rows.len; offset += row_bytes, previous_time = time) {
        memcpy(&time, (char *)rows.buf + offset, sizeof time);
        if (!(previous_time <= time)) Py_RETURN_FALSE;
    }
    Py_RETURN_TRUE;
}

DEFINE_MODULE(_rows, METHOD(mask_times), METHOD(classify_rows), METHOD(count_outcomes), METHOD(apply_rules),
              METHOD(are_rows_sorted), METHOD(find_time_range))
