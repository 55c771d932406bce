/* The passes over all open windows, for learning.windows.
 * tests/learning/windows_twin.py states the arithmetic. */
#include "float_math.h"

enum { CYCLE_COUNT, VOLUME, ODDS_SUM, GAIN_SUM, SUM_COUNT }; /* the rows of the open windows' sums */
enum { OPEN, RELAYED, DUE, CERTAIN };
enum { OUTPUT_COUNT = 8, MASK_COUNT = 2, WORD_BYTES = 8 };

VECTORIZED static void add_terms(float *sums, const float *allocations, const float *weights, const float *gains,
                                 float total_exposure, Py_ssize_t count) {
#pragma omp simd
    for (Py_ssize_t i = 0; i < count; i++) {
        float odds = compute_exp(weights[i]);
        sums[CYCLE_COUNT * count + i] += 1;
        sums[VOLUME * count + i] += total_exposure * allocations[i];
        sums[ODDS_SUM * count + i] += odds;
        sums[GAIN_SUM * count + i] += odds * gains[i];
    }
}

static PyObject *add_cycle(PyObject *self, PyObject *args) {
    BUFFER(sums); BUFFER(allocations); BUFFER(weights); BUFFER(gains);
    float total_exposure;
    if (!PyArg_ParseTuple(args, "w*y*y*y*f", &sums, &allocations, &weights, &gains, &total_exposure)) return NULL;
    REQUIRE(sums.len == SUM_COUNT * weights.len && allocations.len == weights.len && gains.len == weights.len);
    add_terms(sums.buf, allocations.buf, weights.buf, gains.buf, total_exposure, COUNT(weights, float));
    Py_RETURN_NONE;
}

typedef struct { float relay, due, certain; } Thresholds;

INLINE uint8_t classify_ratio(float ratio, Thresholds thresholds) {
    return (ratio >= thresholds.relay) + (ratio >= thresholds.due) + (ratio >= thresholds.certain);
}

/* A window's ratio is its coupling times the largest power of two that divides its phase. */
VECTORIZED static void classify_windows(uint8_t *restrict classes, const float *couplings, int32_t count,
                                        int32_t first_phase, Thresholds thresholds) {
    for (int32_t i = 0, phase = first_phase; i < count; i++, phase++)
        classes[i] = classify_ratio((phase & -phase) * couplings[i], thresholds);
}

VECTORIZED static Py_ssize_t count_relayed_windows(const uint8_t *classes, Py_ssize_t count) {
    int32_t relayed_count = 0;
    for (Py_ssize_t i = 0; i < count; i++) relayed_count += classes[i] != OPEN;
    return relayed_count;
}

static PyObject *find_windows(PyObject *self, PyObject *args) {
    BUFFER(couplings); BUFFER(alarm_indexes); BUFFER(alarm_levels);
    int first_phase;
    Thresholds thresholds;
    if (!PyArg_ParseTuple(args, "y*i(fff)y*y*", &couplings, &first_phase, &thresholds.relay, &thresholds.due,
                          &thresholds.certain, &alarm_indexes, &alarm_levels))
        return NULL;
    Py_ssize_t count = COUNT(couplings, float);
    REQUIRE(count > 0 && first_phase > 0 && count < INT32_MAX - first_phase);
    REQUIRE(COUNT(alarm_indexes, int64_t) == COUNT(alarm_levels, float) && are_indexes_below(&alarm_indexes, count));
    uint8_t *classes = PyMem_Calloc(count + WORD_BYTES, 1);
    if (!classes) return PyErr_NoMemory();
    classify_windows(classes, couplings.buf, count, first_phase, thresholds);
    for (Py_ssize_t i = 0; i < COUNT(alarm_levels, float); i++) {
        uint8_t *class = classes + ((int64_t *)alarm_indexes.buf)[i];
        *class = Py_MAX(*class, classify_ratio(thresholds.due * ((float *)alarm_levels.buf)[i], thresholds));
    }
    classes[count - 1] = Py_MAX(classes[count - 1], RELAYED);
    Py_ssize_t relayed_count = count_relayed_windows(classes, count);
    PyObject *result = PyByteArray_FromStringAndSize(NULL, relayed_count * (sizeof(int64_t) + 1));
    if (result) {
        int64_t *indexes = (int64_t *)PyByteArray_AsString(result);
        uint8_t *found_classes = (uint8_t *)(indexes + relayed_count);
        for (Py_ssize_t start = 0; start < count; start += 64) {
            uint64_t mask = 0, word; /* one bit per window: most are open, in no predictable order */
            for (int k = 0; k < 64 && start + k < count; k += WORD_BYTES) {
                memcpy(&word, classes + start + k, WORD_BYTES);
                mask |= ((word | word >> 1) & 0x0101010101010101) * 0x0102040810204080 >> 56 << k;
            }
            for (; mask; mask &= mask - 1) *found_classes++ = classes[*indexes++ = start + __builtin_ctzll(mask)];
        }
    }
    PyMem_Free(classes);
    return result;
}

static PyObject *close_windows(PyObject *self, PyObject *args) {
    BUFFER(output_buffer); BUFFER(mask_buffer); BUFFER(field_buffer); BUFFER(due_buffer); BUFFER(sum_buffer);
    BUFFER(index_buffer); BUFFER(offset_buffer); BUFFER(allocations); BUFFER(exposures); BUFFER(odds_buffer);
    BUFFER(weights); BUFFER(is_grouped);
    float intercept_odds;
    if (!PyArg_ParseTuple(args, "w*w*w*w*w*" "y*y*y*y*y*y*y*f", &output_buffer, &mask_buffer, &field_buffer, &due_buffer,
                          &sum_buffer, &index_buffer, &offset_buffer, &allocations, &exposures, &odds_buffer, &weights,
                          &is_grouped, &intercept_odds))
        return NULL;
    Py_ssize_t count = COUNT(weights, float), size = COUNT(index_buffer, int64_t);
    REQUIRE(sum_buffer.len == SUM_COUNT * weights.len && is_grouped.len == count);
    REQUIRE(allocations.len == weights.len && exposures.len == weights.len && odds_buffer.len == weights.len);
    REQUIRE(COUNT(output_buffer, float) == OUTPUT_COUNT * size && mask_buffer.len == MASK_COUNT * size);
    REQUIRE(field_buffer.len == index_buffer.len && due_buffer.len == size && are_indexes_below(&index_buffer, count));
    const int64_t *offsets = offset_buffer.buf;
    uint8_t *masks = mask_buffer.buf, *is_due = due_buffer.buf;
    for (Py_ssize_t i = 0, field = 0; i < size; i++) {
        int64_t index = ((int64_t *)index_buffer.buf)[i];
        while (field + 1 < COUNT(offset_buffer, int64_t) && offsets[field + 1] <= index) field++;
        float *open_sums = (float *)sum_buffer.buf + index, sums[SUM_COUNT];
        for (int row = 0; row < SUM_COUNT; row++) sums[row] = open_sums[row * count] + 1e-20f;
        int has_rows = sums[CYCLE_COUNT] >= 1, is_intercept = index == 0 || index == count - 1;
        if ((is_due[i] &= has_rows))
            for (int row = 0; row < SUM_COUNT; row++) open_sums[row * count] = 0;
        float odds = ((float *)odds_buffer.buf)[index], row_odds = is_intercept ? odds : odds * intercept_odds;
        float outputs[OUTPUT_COUNT] = { /* the last fields of learning.windows.CycleWindows */
            sums[CYCLE_COUNT],
            sums[VOLUME],
            sums[CYCLE_COUNT] * ((float *)allocations.buf)[index],
            sums[VOLUME] * ((float *)exposures.buf)[index],
            sums[ODDS_SUM] / sums[GAIN_SUM],
            ((float *)weights.buf)[index],
            has_rows ? sums[CYCLE_COUNT] * odds / sums[ODDS_SUM] : 1,
            row_odds / (1 + row_odds),
        };
        for (int row = 0; row < OUTPUT_COUNT; row++) ((float *)output_buffer.buf)[row * size + i] = outputs[row];
        ((int64_t *)field_buffer.buf)[i] = field;
        masks[i] = is_intercept, masks[size + i] = ((uint8_t *)is_grouped.buf)[index];
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_windows, METHOD(add_cycle), METHOD(find_windows), METHOD(close_windows))
