/* Elementwise operations on the columns of a batch. See _rows.pyi. */
#include "native.h"

/* As in `RowOutcome` and `RowGroup`. */
enum { NO_TIME, NO_ID, BEFORE_FENCE, FUTURE_TIME, OLD_TRANSACTION, LOCAL_ONLY, LOST_ID,
       SCHEDULED, LATE, DUPLICATE, OUTCOME_COUNT };
enum { GROUP_SCHEDULED, GROUP_LATE, GROUP_FENCED, GROUP_DUPLICATE };

static PyObject *mask_times(PyObject *self, PyObject *args) {
    BUFFER(times); BUFFER(start_times); BUFFER(ids);
    double after, until;
    if (!PyArg_ParseTuple(args, "y*y*y*dd", &times, &start_times, &ids, &after, &until)) return NULL;
    REQUIRE(times.len % sizeof(double) == 0 && start_times.len == times.len && ids.len == times.len);
    PyObject *result = PyBytes_FromStringAndSize(NULL, times.len);
    if (!result) return NULL;
    const double *time = times.buf, *start = start_times.buf;
    const uint64_t *id = ids.buf;
    double *output = (double *)PyBytes_AS_STRING(result);
    Py_ssize_t masked_count = 0;
    for (Py_ssize_t i = 0; i < COUNT(times, double); i++) {
        int is_kept = id[i] && after < start[i] && after < time[i] && time[i] <= until;
        output[i] = time[i];
        if (is_kept) continue;
        int cause = isnan(time[i]) || isnan(start[i]) ? NO_TIME
                    : !id[i] ? NO_ID : time[i] > until ? FUTURE_TIME : BEFORE_FENCE;
        uint64_t nan_bits = UINT64_C(0x7FF8) << 48 | cause;
        memcpy(output + i, &nan_bits, sizeof nan_bits);
        masked_count++;
    }
    return Py_BuildValue("Nn", result, masked_count);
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

static PyObject *look_up_pairs(PyObject *self, PyObject *args) {
    BUFFER(table); BUFFER(rows); BUFFER(columns);
    if (!PyArg_ParseTuple(args, "y*y*y*", &table, &rows, &columns)) return NULL;
    REQUIRE(rows.len == columns.len);
    const uint8_t *entry = table.buf, *row = rows.buf, *column = columns.buf;
    for (Py_ssize_t i = 0; i < rows.len; i++) REQUIRE(row[i] < table.len / 256);
    PyObject *result = PyBytes_FromStringAndSize(NULL, rows.len);
    for (Py_ssize_t i = 0; result && i < rows.len; i++)
        PyBytes_AS_STRING(result)[i] = entry[256 * row[i] + column[i]];
    return result;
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

static PyObject *pack_rows(PyObject *self, PyObject *args) {
    BUFFER(times); BUFFER(ids); BUFFER(indexes); BUFFER(labels); BUFFER(groups);
    Py_ssize_t field_count, count = 0;
    unsigned char selected_group;
    if (!PyArg_ParseTuple(args, "y*y*y*y*ny*b", &times, &ids, &indexes, &labels, &field_count,
                          &groups, &selected_group))
        return NULL;
    Py_ssize_t index_bytes = field_count * sizeof(uint16_t), row_bytes = 8 + 8 + index_bytes + 1;
    REQUIRE(COUNT(times, double) == groups.len && COUNT(ids, uint64_t) == groups.len);
    REQUIRE(indexes.len == index_bytes * groups.len && labels.len == groups.len);
    const uint8_t *group = groups.buf;
    for (Py_ssize_t i = 0; i < groups.len; i++) count += group[i] == selected_group;
    PyObject *result = PyBytes_FromStringAndSize(NULL, count * row_bytes);
    if (!result) return NULL;
    char *row = PyBytes_AS_STRING(result);
    for (Py_ssize_t i = 0; i < groups.len; i++) {
        if (group[i] != selected_group) continue;
        memcpy(row, (double *)times.buf + i, 8);
        memcpy(row + 8, (uint64_t *)ids.buf + i, 8);
        memcpy(row + 16, (char *)indexes.buf + i * index_bytes, index_bytes);
        row[16 + index_bytes] = ((char *)labels.buf)[i];
        row += row_bytes;
    }
    return result;
}

DEFINE_MODULE(_rows, METHOD(mask_times), METHOD(classify_rows), METHOD(look_up_pairs),
              METHOD(count_outcomes), METHOD(pack_rows))
