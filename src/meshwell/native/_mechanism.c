/* The loops of WindowMechanism. docs/proof/privacy.md states the bounds that they enforce, and
 * tests/privacy/mechanism_twin.py the arithmetic. */
#include "native.h"

enum { FRAUD = 1, TRANSACTION, RETRACTION = 4, CODE_COUNT = 7 }; /* as in LabelCode and report_ages */
enum { CHANNEL_COUNT = 3, BLOCK_SIZE = 128 };

/* A NaN becomes `low`. */
INLINE double clamp(double value, double low, double high) {
    value = value > low ? value : low;
    return value < high ? value : high;
}

VECTORIZED static int are_rows_valid(const uint16_t *indexes, const uint8_t *labels, Py_ssize_t row_count,
                                     const int64_t *offsets, Py_ssize_t field_count) {
    int is_valid = 1;
    for (Py_ssize_t row = 0; row < row_count; row++, indexes += field_count) {
        is_valid &= (labels[row] < CODE_COUNT) & (labels[row] != RETRACTION);
        for (Py_ssize_t field = 0; field < field_count; field++)
            is_valid &= (indexes[field] >= offsets[field]) & (indexes[field] < offsets[field + 1]);
    }
    return is_valid;
}

typedef struct {
    double *sums, *group_sums;
    int64_t *row_counts;
    const float *weights, *allocations, *gains, *log_exposures;
    const double *cuts;
    const uint8_t *is_grouped;
    const int16_t *groups;
    const int64_t *offsets;
    Py_ssize_t count, field_count;
    size_t group_count;
    double group_share, count_gain, report_gain, probability_clip, transaction_side_norm, half_cut_log_exposure;
} Mechanism;

/* Each array has one element per row. Loops over one field of many rows have no unpredictable
 * branches, and their cache misses overlap. */
typedef struct {
    const uint16_t *indexes;
    const uint8_t *labels;
    int size, has_cuts;
    double logits[BLOCK_SIZE], squared_allocations[BLOCK_SIZE];
    int group_counts[BLOCK_SIZE];
    double gradients[BLOCK_SIZE], curvatures[BLOCK_SIZE], side_norms[BLOCK_SIZE];
    double normalizers[BLOCK_SIZE], group_gradients[BLOCK_SIZE], cuts[BLOCK_SIZE];
} Block;

INLINE void list_parameters(const Mechanism *m, const Block *b, Py_ssize_t field, int32_t *restrict indexes) {
    for (int row = 0; row < b->size; row++)
        indexes[row] = field ? b->indexes[row * m->field_count + field] : b->labels[row] < TRANSACTION ? 0 : m->count - 1;
}

INLINE double get_allocation(const Mechanism *m, int32_t index) { return clamp(m->allocations[index], 1e-6, 1e6); }
INLINE int has_group(const Mechanism *m, int32_t index) { return (size_t)m->groups[index] < m->group_count; }
INLINE int is_in_group(const Mechanism *m, int32_t index) { return has_group(m, index) & (m->is_grouped[index] != 0); }

VECTORIZED static void read_field(const Mechanism *m, Block *restrict b, Py_ssize_t field) {
    int32_t indexes[BLOCK_SIZE];
    list_parameters(m, b, field, indexes);
    for (int row = 0; row < b->size; row++) {
        double allocation = get_allocation(m, indexes[row]);
        b->logits[row] += m->weights[indexes[row]];
        b->squared_allocations[row] += allocation * allocation;
    }
    if (has_group(m, m->offsets[field]))
        for (int row = 0; row < b->size; row++) b->group_counts[row] += is_in_group(m, indexes[row]);
    if (m->offsets[field + 1] - m->offsets[field] > BLOCK_SIZE) /* A smaller field stays in the cache. */
        for (int row = 0; row < b->size; row++) {
            __builtin_prefetch(m->sums + CHANNEL_COUNT * indexes[row]);
            __builtin_prefetch(m->gains + indexes[row]);
            __builtin_prefetch(m->row_counts + indexes[row]);
        }
}

VECTORIZED static void compute_derivatives(const Mechanism *m, Block *restrict b) {
    double odds_against[BLOCK_SIZE];
    for (int row = 0; row < b->size; row++) odds_against[row] = exp(-clamp(b->logits[row], -MAX_LOGIT, MAX_LOGIT));
    for (int row = 0; row < b->size; row++) {
        int label = b->labels[row], group_count = b->group_counts[row];
        double probability = 1 / (1 + odds_against[row]);
        double curvature = probability * (1 - probability), gradient, side_norm;
        if (label < TRANSACTION) {
            gradient = probability - (label == FRAUD);
            side_norm = sqrt(1 - gradient * gradient);
        } else {
            double row_weight = m->report_gain * clamp(m->probability_clip / probability, 0, 1);
            gradient = label == TRANSACTION ? row_weight * probability : -row_weight;
            side_norm = label == TRANSACTION ? m->transaction_side_norm : 0;
            curvature *= row_weight;
        }
        b->has_cuts |= (b->cuts[row] = m->cuts[label]) != 0;
        double squared_norm = 1 + m->group_share * (group_count > 0);
        b->gradients[row] = gradient, b->curvatures[row] = curvature, b->side_norms[row] = side_norm;
        b->normalizers[row] = 1 / sqrt(b->squared_allocations[row] * squared_norm);
        b->group_gradients[row] = gradient * sqrt(m->group_share / (squared_norm * Py_MAX(group_count, 1)));
    }
}

INLINE void add_to_groups(const Mechanism *m, const Block *b, const int32_t *indexes) {
    int rows[BLOCK_SIZE], count = 0;
    for (int row = 0; row < b->size; count += is_in_group(m, indexes[row++])) rows[count] = row;
    for (int i = 0; i < count; i++) m->group_sums[m->groups[indexes[rows[i]]]] += b->group_gradients[rows[i]];
}

VECTORIZED static void add_field(const Mechanism *m, const Block *b, Py_ssize_t field) {
    int32_t indexes[BLOCK_SIZE];
    double terms[CHANNEL_COUNT][BLOCK_SIZE], curvature_share = sqrt(1 - m->count_gain * m->count_gain);
    list_parameters(m, b, field, indexes);
    for (int row = 0; row < b->size; row++) {
        double share = get_allocation(m, indexes[row]) * b->normalizers[row], side_norm = b->side_norms[row];
        terms[0][row] = share * b->gradients[row];
        terms[1][row] = share * clamp(b->curvatures[row] * m->gains[indexes[row]], 0, curvature_share * side_norm);
        terms[2][row] = share * m->count_gain * side_norm;
    }
    for (int row = 0; b->has_cuts && row < b->size; row++) {
        double ramp = field ? clamp((1 + m->log_exposures[indexes[row]] - m->half_cut_log_exposure) / 2, 0, 1) : 1;
        for (int channel = 0; channel < CHANNEL_COUNT; channel++) terms[channel][row] *= clamp(1 - ramp * b->cuts[row], 0, 1);
    }
    for (int row = 0; row < b->size; row++)
        for (int channel = 0; channel < CHANNEL_COUNT; channel++)
            m->sums[CHANNEL_COUNT * indexes[row] + channel] += terms[channel][row];
    for (int row = 0; field && row < b->size; row++) m->row_counts[indexes[row]]++;
    if (has_group(m, m->offsets[field]))
        add_to_groups(m, b, indexes);
}

static PyObject *add_rows(PyObject *self, PyObject *args) {
    BUFFER(sums); BUFFER(group_sums); BUFFER(weights); BUFFER(allocations); BUFFER(gains); BUFFER(is_grouped);
    BUFFER(indexes); BUFFER(labels); BUFFER(offsets); BUFFER(groups); BUFFER(log_exposures); BUFFER(cuts);
    BUFFER(row_counts);
    double group_share, count_gain, report_gain, probability_clip, transaction_side_norm, half_cut_log_exposure;
    if (!PyArg_ParseTuple(args, "w*w*w*y*y*y*y*y*y*y*y*dddddy*y*d", &sums, &group_sums, &row_counts, &weights, &allocations,
                          &gains, &is_grouped, &indexes, &labels, &offsets, &groups, &group_share, &count_gain, &report_gain,
                          &probability_clip, &transaction_side_norm, &log_exposures, &cuts, &half_cut_log_exposure))
        return NULL;
    Py_ssize_t count = COUNT(weights, float), field_count = COUNT(offsets, int64_t) - 1;
    REQUIRE(field_count > 0 && ((int64_t *)offsets.buf)[0] == 0 && ((int64_t *)offsets.buf)[field_count] == count - 1);
    REQUIRE(COUNT(sums, double) == CHANNEL_COUNT * count && allocations.len == weights.len && gains.len == weights.len);
    REQUIRE(log_exposures.len == weights.len && COUNT(cuts, double) == CODE_COUNT);
    REQUIRE(is_grouped.len == count && COUNT(groups, int16_t) == count && COUNT(row_counts, int64_t) == count);
    REQUIRE(COUNT(indexes, uint16_t) == labels.len * field_count);
    REQUIRE(are_rows_valid(indexes.buf, labels.buf, labels.len, offsets.buf, field_count));
    Mechanism m = {sums.buf, group_sums.buf, row_counts.buf, weights.buf, allocations.buf, gains.buf, log_exposures.buf, cuts.buf,
                   is_grouped.buf, groups.buf, offsets.buf, count, field_count, COUNT(group_sums, double), group_share,
                   count_gain, report_gain, probability_clip, transaction_side_norm, half_cut_log_exposure};
    for (Py_ssize_t start = 0; start < labels.len; start += BLOCK_SIZE) {
        Block block = {(uint16_t *)indexes.buf + start * field_count, (uint8_t *)labels.buf + start,
                       Py_MIN(BLOCK_SIZE, labels.len - start)};
        for (Py_ssize_t field = 0; field < field_count; field++) read_field(&m, &block, field);
        compute_derivatives(&m, &block);
        for (Py_ssize_t field = 0; field < field_count; field++) add_field(&m, &block, field);
    }
    Py_RETURN_NONE;
}

/* Returns (double)word, without that conversion's branch on a random bit. */
INLINE double convert_word(uint64_t word) { return 0x1p32 * (uint32_t)(word >> 32) + (uint32_t)word; }

/* The Box-Muller transform. `random_bytes` has three rows of 64-bit words: the high
 * and the low half of each radius's uniform, and the angles. */
static PyObject *compute_normals(PyObject *self, PyObject *args) {
    BUFFER(normals); BUFFER(random_bytes);
    if (!PyArg_ParseTuple(args, "w*y*", &normals, &random_bytes)) return NULL;
    Py_ssize_t pair_count = COUNT(normals, double[2]);
    REQUIRE(normals.len % sizeof(double[2]) == 0 && COUNT(random_bytes, uint64_t[3]) == pair_count);
    const uint64_t *high = random_bytes.buf, *low = high + pair_count, *turns = low + pair_count;
    for (Py_ssize_t i = 0; i < pair_count; i++) {
        double uniform = 0x1p-64 * convert_word(high[i]) + 0x1p-128 * convert_word(low[i]) + 0x1p-128;
        double radius = sqrt(-2 * log(clamp(uniform, 0, 1))), angle = 2 * M_PI * 0x1p-64 * convert_word(turns[i]);
        ((double *)normals.buf)[i] = radius * cos(angle);
        ((double *)normals.buf)[pair_count + i] = radius * sin(angle);
    }
    Py_RETURN_NONE;
}

static PyObject *release_sums(PyObject *self, PyObject *args) {
    BUFFER(output_buffer); BUFFER(sum_buffer); BUFFER(index_buffer); BUFFER(normal_buffer);
    Py_ssize_t window_count;
    double noise_multiplier, grid_resolution;
    if (!PyArg_ParseTuple(args, "w*w*ny*y*dd", &output_buffer, &sum_buffer, &window_count, &index_buffer,
                          &normal_buffer, &noise_multiplier, &grid_resolution))
        return NULL;
    REQUIRE(window_count > 0 && index_buffer.itemsize == sizeof(int64_t));
    Py_ssize_t count = COUNT(index_buffer, int64_t), channel_count = COUNT(sum_buffer, double) / window_count;
    REQUIRE(COUNT(output_buffer, float) == channel_count * count && COUNT(normal_buffer, double) == channel_count * count);
    const int64_t *indexes = index_buffer.buf;
    for (Py_ssize_t i = 0; i < count; i++)
        if (indexes[i] <= (i ? indexes[i - 1] : -1) || indexes[i] >= window_count)
            return PyErr_Format(PyExc_ValueError, "indexes must increase and be below %zd, or a window could be "
                                                  "released twice", window_count);
    for (Py_ssize_t i = 0; i < count; i++) __builtin_prefetch((double *)sum_buffer.buf + indexes[i] * channel_count);
    double grid_step = noise_multiplier / grid_resolution;
    for (Py_ssize_t i = 0; i < count; i++)
        for (Py_ssize_t channel = 0; channel < channel_count; channel++) {
            double *sum = (double *)sum_buffer.buf + indexes[i] * channel_count + channel;
            double noise = grid_resolution * ((double *)normal_buffer.buf)[channel * count + i];
            ((float *)output_buffer.buf)[channel * count + i] = rint(*sum / grid_step + noise) * grid_step;
            *sum = 0;
        }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_mechanism, METHOD(add_rows), METHOD(compute_normals), METHOD(release_sums))
