/* The per-row loop of WindowMechanism. docs/privacy.md states the bounds that it enforces. */
#include "native.h"

enum { FRAUD = 1, TRANSACTION, FRAUD_REPORT }; /* as in features.LabelCode */

/* A NaN becomes `low`. */
INLINE double clamp(double value, double low, double high) {
    value = value > low ? value : low;
    return value < high ? value : high;
}

static int are_rows_valid(const uint16_t *indexes, const uint8_t *labels, Py_ssize_t row_count,
                          const int64_t *offsets, Py_ssize_t field_count) {
    int is_valid = 1;
    for (Py_ssize_t row = 0; row < row_count; row++, indexes += field_count) {
        is_valid &= labels[row] <= FRAUD_REPORT;
        for (Py_ssize_t field = 0; field < field_count; field++)
            is_valid &= (indexes[field] >= offsets[field]) & (indexes[field] < offsets[field + 1]);
    }
    return is_valid;
}

static PyObject *add_rows(PyObject *self, PyObject *args) {
    BUFFER(sum_buffer); BUFFER(weight_buffer); BUFFER(allocation_buffer); BUFFER(gain_buffer);
    BUFFER(index_buffer); BUFFER(labels); BUFFER(offsets);
    BUFFER(group_sums); BUFFER(grouped_buffer); BUFFER(group_buffer);
    double group_share, count_gain, report_gain, probability_clip, transaction_side_norm;
    if (!PyArg_ParseTuple(args, "w*w*y*y*y*y*y*y*y*y*ddddd", &sum_buffer, &group_sums, &weight_buffer,
                          &allocation_buffer, &gain_buffer, &grouped_buffer, &index_buffer, &labels, &offsets,
                          &group_buffer, &group_share, &count_gain, &report_gain,
                          &probability_clip, &transaction_side_norm))
        return NULL;
    Py_ssize_t count = COUNT(weight_buffer, float), field_count = COUNT(offsets, int64_t) - 1;
    REQUIRE(field_count > 0 && ((int64_t *)offsets.buf)[field_count] == count - 1);
    REQUIRE(COUNT(sum_buffer, double) == 3 * count);
    REQUIRE(COUNT(allocation_buffer, float) == count && COUNT(gain_buffer, float) == count);
    REQUIRE(grouped_buffer.len == count && COUNT(group_buffer, int16_t) == count);
    REQUIRE(COUNT(index_buffer, uint16_t) == labels.len * field_count);
    REQUIRE(are_rows_valid(index_buffer.buf, labels.buf, labels.len, offsets.buf, field_count));
    const float *weights = weight_buffer.buf, *allocations = allocation_buffer.buf;
    const float *gains = gain_buffer.buf;
    const uint16_t *indexes = index_buffer.buf;
    const uint8_t *is_grouped = grouped_buffer.buf;
    const int16_t *groups = group_buffer.buf;
    size_t group_count = COUNT(group_sums, double);
    double curvature_share = sqrt(1 - count_gain * count_gain);
    for (Py_ssize_t row = 0; row < labels.len; row++, indexes += field_count) {
        int label = ((uint8_t *)labels.buf)[row];
        Py_ssize_t intercept = label < TRANSACTION ? 0 : count - 1;
        double logit = 0, squared_allocation = 0;
        int row_group_count = 0;
        for (Py_ssize_t field = 0; field < field_count; field++) {
            Py_ssize_t index = field ? indexes[field] : intercept;
            double allocation = clamp(allocations[index], 1e-6, 1e6);
            logit += weights[index];
            squared_allocation += allocation * allocation;
            row_group_count += is_grouped[index] && (size_t)groups[index] < group_count;
            __builtin_prefetch((double *)sum_buffer.buf + 3 * index);
            __builtin_prefetch(gains + index);
        }
        double probability = 1 / (1 + exp(-clamp(logit, -MAX_LOGIT, MAX_LOGIT)));
        double curvature = probability * (1 - probability), gradient, side_norm;
        if (label < TRANSACTION) {
            gradient = probability - (label == FRAUD);
            side_norm = sqrt(1 - gradient * gradient);
        } else {
            double row_weight = report_gain * clamp(probability_clip / probability, 0, 1);
            gradient = label == TRANSACTION ? row_weight * probability : -row_weight;
            side_norm = label == TRANSACTION ? transaction_side_norm : 0;
            curvature *= row_weight;
        }
        double squared_norm = row_group_count ? 1 + group_share : 1;
        double normalizer = 1 / sqrt(squared_allocation * squared_norm);
        double group_gradient = row_group_count ? gradient * sqrt(group_share / (squared_norm * row_group_count)) : 0;
        for (Py_ssize_t field = 0; field < field_count; field++) {
            Py_ssize_t index = field ? indexes[field] : intercept;
            double share = clamp(allocations[index], 1e-6, 1e6) * normalizer;
            double *sums = (double *)sum_buffer.buf + 3 * index;
            sums[0] += share * gradient;
            sums[1] += share * clamp(curvature * gains[index], 0, curvature_share * side_norm);
            sums[2] += share * count_gain * side_norm;
            if (is_grouped[index] && (size_t)groups[index] < group_count)
                ((double *)group_sums.buf)[groups[index]] += group_gradient;
        }
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_mechanism, METHOD(add_rows))
