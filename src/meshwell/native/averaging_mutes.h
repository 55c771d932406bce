/* The statistics of learning.link_mutes. tests/learning/averaging_twin.py states the arithmetic. */
#include "averaging_flows.h"

enum { TEST_COUNT = 3 };

VECTORIZED static void add_block_medians(float *restrict sums, Block block, int count, int size) {
    sort_columns(block, count, size);
    for (int i = 0; i < size; i++) sums[i] += (block[(count - 1) / 2][i] + block[count / 2][i]) / 2;
}

static PyObject *add_median_differences(PyObject *self, PyObject *args) {
    BUFFER(scores); BUFFER(flows); BUFFER(earlier_flows); BUFFER(row_buffer);
    if (!PyArg_ParseTuple(args, "w*y*y*y*", &scores, &flows, &earlier_flows, &row_buffer)) return NULL;
    Py_ssize_t count = COUNT(scores, float);
    const uint8_t *rows = row_buffer.buf;
    REQUIRE(flows.len == FLOW_COUNT * earlier_flows.len && row_buffer.len < MAX_SOURCE_COUNT);
    for (int k = 0; k < row_buffer.len; k++) REQUIRE((rows[k] + 1) * scores.len <= earlier_flows.len);
    for (Py_ssize_t start = 0; start < count; start += BLOCK_SIZE) {
        Block block;
        int size = Py_MIN(BLOCK_SIZE, count - start);
        memset(block[0], 0, sizeof block[0]); /* the learner's own difference */
        for (int k = 0; k < row_buffer.len; k++)
            for (Py_ssize_t i = 0, offset = rows[k] * count; i < size; i++)
                block[1 + k][i] = ((float *)flows.buf)[FLOW_COUNT * offset + start + i] - ((float *)earlier_flows.buf)[offset + start + i];
        add_block_medians((float *)scores.buf + start, block, 1 + row_buffer.len, size);
    }
    Py_RETURN_NONE;
}

typedef struct {
    const float *scores, *curvatures, *variances, *snrs;
    Py_ssize_t count;
    float max_snrs[2], min_outlier, max_result;
} Cycle;

/* Fills one row of `directions` per test, with a norm of 1. */
VECTORIZED static void compute_directions(float *restrict directions, Cycle c) {
    for (int test = 0; test < TEST_COUNT; test++, directions += c.count) {
        float square = 0, max_snr = c.max_snrs[test % 2];
#pragma omp simd reduction(+ : square)
        for (Py_ssize_t i = 0; i < c.count; i++) {
            float result = c.scores[i] / sqrtf(c.variances[i]), weight = compute_square(select_min(c.snrs[i], max_snr));
            weight = test < 2 ? weight : fabsf(result) > c.min_outlier ? 1 : 0;
            directions[i] = weight * select_min(select_max(result, -c.max_result), c.max_result);
            square += compute_square(directions[i]);
        }
        for (Py_ssize_t i = 0; i < c.count; i++) directions[i] *= 1 / (sqrtf(square) + 1e-9f);
    }
}

/* The link's `flows` of each channel are `stride` apart. */
VECTORIZED static void correlate_link(float *correlations, float *restrict influences, const float *flows, Py_ssize_t stride,
                                      float deviation, const float *directions, Cycle c) {
    for (Py_ssize_t i = 0; i < c.count; i++) {
        /* A member's part of a true error follows its curvature, and its part of the noise its variance. */
        float share = flows[2 * stride + i] / c.variances[i];
        share += (flows[stride + i] - share * c.curvatures[i]) / select_max(c.curvatures[i], c.variances[i]);
        influences[i] = (flows[i] - share * c.scores[i]) / (deviation * sqrtf(c.variances[i]));
    }
    for (int test = 0; test < TEST_COUNT; test++, directions += c.count) {
        float sum = 0, square = 0;
#pragma omp simd reduction(+ : sum, square)
        for (Py_ssize_t i = 0; i < c.count; i++)
            sum += influences[i] * directions[i], square += compute_square(influences[i] * directions[i]);
        /* One window then gives at most 1, which the drift removes: a flood can reach one member. */
        correlations[test] = sum / sqrtf(select_max(square, 1));
    }
}

static PyObject *compute_correlations(PyObject *self, PyObject *args) {
    BUFFER(flows); BUFFER(rows); BUFFER(deviations); BUFFER(scores); BUFFER(curvatures); BUFFER(variances); BUFFER(snrs);
    Py_ssize_t stride;
    Cycle c;
    if (!PyArg_ParseTuple(args, "y*ny*y*(y*y*y*)y*(ff)ff", &flows, &stride, &rows, &deviations, &scores, &curvatures, &variances,
                          &snrs, c.max_snrs, c.max_snrs + 1, &c.min_outlier, &c.max_result))
        return NULL;
    c.scores = scores.buf, c.curvatures = curvatures.buf, c.variances = variances.buf, c.snrs = snrs.buf, c.count = COUNT(snrs, float);
    REQUIRE(scores.len == snrs.len && curvatures.len == snrs.len && variances.len == snrs.len);
    REQUIRE(c.count <= stride && stride <= flows.len && COUNT(deviations, float) == rows.len);
    OWNED(scratch) = PyByteArray_FromStringAndSize(NULL, (TEST_COUNT + 1) * snrs.len);
    OWNED(result) = PyList_New(rows.len);
    if (!scratch || !result) return NULL;
    float *directions = (float *)PyByteArray_AS_STRING(scratch), values[TEST_COUNT];
    compute_directions(directions, c);
    for (Py_ssize_t k = 0; k < rows.len; k++) {
        Py_ssize_t offset = ((uint8_t *)rows.buf)[k] * FLOW_COUNT * stride;
        REQUIRE(offset + FLOW_COUNT * stride <= COUNT(flows, float));
        correlate_link(values, directions + TEST_COUNT * c.count, (float *)flows.buf + offset + stride - c.count, stride,
                       ((float *)deviations.buf)[k], directions, c);
        PyObject *item = Py_BuildValue("fff", values[0], values[1], values[2]);
        if (!item) return NULL;
        PyList_SET_ITEM(result, k, item);
    }
    return Py_NewRef(result);
}
