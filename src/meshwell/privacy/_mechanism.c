/* The per-row and per-parameter loops of ResidualMechanism. */
#include "native.h"

/* Noised values are rounded to multiples of deviation / GRID_RESOLUTION, which removes the
 * low-order bits that would tell which floating-point sums are possible for a given residual. The
 * grid scales with the deviation, as do the gaps between the normals of 53-bit uniforms. */
#define GRID_RESOLUTION 16.0
#define CHANNEL_COUNT 3 /* gradient, curvature and count, adjacent for each parameter */
#define MIN_COUPLING 1e-9f
#define CHUNK_ROW_COUNT 32
#define BLOCK_SIZE 32 /* parameters per prefetch */
#define BLOCK_PAIR_COUNT (CHANNEL_COUNT * BLOCK_SIZE / 2)

/* Positive floats are ordered like their bits, so a limit on the bits also replaces NaN. */
typedef union {
    float value;
    int32_t bits;
} Float;

VECTORIZED static int are_rows_valid(const uint16_t *indexes, const uint8_t *labels,
                                     Py_ssize_t row_count, const int64_t *offsets,
                                     Py_ssize_t field_count) {
    int is_valid = 1;
    for (Py_ssize_t row = 0; row < row_count; row++, indexes += field_count) {
        is_valid &= labels[row] <= 1;
        for (Py_ssize_t field = 0; field < field_count; field++)
            is_valid &= (indexes[field] >= offsets[field]) & (indexes[field] < offsets[field + 1]);
    }
    return is_valid;
}

INLINE float clamp_logit(Float logit) {
    int32_t magnitude = Py_MIN(logit.bits & INT32_MAX, (Float){MAX_LOGIT}.bits);
    return (Float){.bits = (logit.bits & INT32_MIN) | magnitude}.value;
}

VECTORIZED static void add_chunk(double *restrict residuals, const float *consensus,
                                 const uint16_t *indexes, const uint8_t *labels, int row_count,
                                 Py_ssize_t field_count, double curvature_gain) {
    double logits[CHUNK_ROW_COUNT] = {0}, probabilities[CHUNK_ROW_COUNT];
    for (int row = 0; row < row_count; row++) {
        float logit = 0;
        for (Py_ssize_t i = row * field_count; i < (row + 1) * field_count; i++) {
            __builtin_prefetch(residuals + CHANNEL_COUNT * indexes[i]);
            __builtin_prefetch(residuals + CHANNEL_COUNT * indexes[i] + CHANNEL_COUNT - 1);
            logit += consensus[indexes[i]];
        }
        logits[row] = clamp_logit((Float){logit});
    }
    /* The count is constant, so that a row's rounding does not depend on its position. */
    for (int row = 0; row < CHUNK_ROW_COUNT; row++) probabilities[row] = 1 / (1 + exp(-logits[row]));
    for (int row = 0; row < row_count; row++) {
        double gradient = probabilities[row] - labels[row];
        double curvature = curvature_gain * probabilities[row] * (1 - probabilities[row]);
        /* The count takes what is left of the unit norm: nearly all of it on a predictable row. */
        double count = sqrt(fmax(0, 1 - gradient * gradient - curvature * curvature));
#pragma GCC unroll 4
        for (Py_ssize_t i = row * field_count; i < (row + 1) * field_count; i++) {
            double *residual = residuals + CHANNEL_COUNT * indexes[i];
            residual[0] += gradient;
            residual[1] += curvature;
            residual[2] += count;
        }
    }
}

static PyObject *add_rows(PyObject *self, PyObject *args) {
    BUFFER(residuals); BUFFER(consensus); BUFFER(indexes); BUFFER(labels); BUFFER(offsets);
    double curvature_gain;
    if (!PyArg_ParseTuple(args, "w*y*y*y*y*d", &residuals, &consensus, &indexes, &labels, &offsets,
                          &curvature_gain))
        return NULL;
    Py_ssize_t count = COUNT(consensus, float), field_count = COUNT(offsets, int64_t) - 1;
    REQUIRE(field_count > 0 && ((int64_t *)offsets.buf)[field_count] == count);
    REQUIRE(COUNT(residuals, double) == CHANNEL_COUNT * count);
    REQUIRE(COUNT(indexes, uint16_t) == labels.len * field_count);
    REQUIRE(are_rows_valid(indexes.buf, labels.buf, labels.len, offsets.buf, field_count));
    for (Py_ssize_t row = 0; row < labels.len; row += CHUNK_ROW_COUNT)
        add_chunk(residuals.buf, consensus.buf, (uint16_t *)indexes.buf + row * field_count,
                  (uint8_t *)labels.buf + row, Py_MIN(CHUNK_ROW_COUNT, labels.len - row), field_count,
                  curvature_gain);
    Py_RETURN_NONE;
}

/* Returns the top 53 of the random bits at `source`, exactly. The compiler vectorizes neither an
 * access through a union nor, without AVX-512, a conversion from 64 bits. */
INLINE double read_random_integer(const double *source) {
    uint64_t bits;
    memcpy(&bits, source, sizeof bits);
    return (int32_t)(bits >> 38) * 0x1p27 + (int32_t)(bits >> 11 & 0x7ffffff);
}

/* The Box-Muller transform: each pair of 53-bit uniforms is overwritten with two normals. */
VECTORIZED static void convert_to_normals(double *restrict first, double *restrict second,
                                          Py_ssize_t pair_count) {
    for (Py_ssize_t i = 0; i < pair_count; i++) {
        double uniform = (read_random_integer(first + i) + 1) * 0x1p-53;
        double radius = sqrt(-2 * log(uniform));
        double angle = read_random_integer(second + i) * (2 * M_PI * 0x1p-53);
        /* A sine here would be merged into sincos, which the compiler does not vectorize. */
        first[i] = radius * cos(angle);
        second[i] = radius * cos(angle - M_PI_2);
    }
}

VECTORIZED static void clamp_couplings(Float *couplings, Py_ssize_t count, double max_coupling) {
    Float low = {MIN_COUPLING}, high = {max_coupling};
    high.bits -= high.value > max_coupling;
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t bits = couplings[i].bits < low.bits ? low.bits : couplings[i].bits;
        couplings[i].bits = bits > high.bits ? high.bits : bits;
    }
}

/* `unit_deviation` is z / sqrt(b), the noise that would pay for releasing a residual once. */
VECTORIZED static void mask_field(double *restrict residuals, float *restrict noised,
                                  const double *restrict normals, const float *restrict couplings,
                                  Py_ssize_t count, Py_ssize_t noised_stride, Py_ssize_t normal_stride,
                                  double unit_deviation) {
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) {
        double coupling = couplings[i];
        double steps_per_row = GRID_RESOLUTION / unit_deviation * sqrt(coupling * (2 - coupling));
        float step = 1 / (float)steps_per_row;
        for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
            double exact = residuals[CHANNEL_COUNT * i + channel];
            double noise = GRID_RESOLUTION * normals[channel * normal_stride + i];
            float step_count = rint(exact * steps_per_row + noise);
            noised[channel * noised_stride + i] = step_count * step;
            /* Flushing to zero keeps idle parameters out of the slow subnormal range. */
            double drained = fabs(exact) < 1e-100 ? 0 : exact * (1 - coupling);
            residuals[CHANNEL_COUNT * i + channel] = drained;
        }
    }
}

/* Acts on the parameters from `start` to `end`, for which `random` holds new random bits. */
static PyObject *mask_and_drain(PyObject *self, PyObject *args) {
    BUFFER(residuals); BUFFER(noised); BUFFER(random); BUFFER(couplings); BUFFER(offsets);
    BUFFER(min_deviations); BUFFER(max_couplings);
    Py_ssize_t start, end;
    if (!PyArg_ParseTuple(args, "w*w*w*w*y*y*y*nn", &residuals, &noised, &random, &couplings,
                          &offsets, &min_deviations, &max_couplings, &start, &end))
        return NULL;
    Py_ssize_t count = COUNT(couplings, float), field_count = COUNT(offsets, int64_t) - 1;
    Py_ssize_t value_count = CHANNEL_COUNT * count, pair_count = COUNT(random, double) / 2;
    const int64_t *starts = offsets.buf;
    REQUIRE(field_count > 0 && starts[field_count] == count);
    REQUIRE(COUNT(residuals, double) == value_count && COUNT(noised, float) == value_count);
    REQUIRE(0 <= start && start < end && CHANNEL_COUNT * (end - start) <= 2 * pair_count);
    REQUIRE(COUNT(min_deviations, double) == field_count);
    REQUIRE(COUNT(max_couplings, double) == field_count);
    /* The transform is bound by arithmetic, so the cold arrays of mask_field load meanwhile. */
    for (Py_ssize_t pair = 0, next = start; pair < pair_count; pair += BLOCK_PAIR_COUNT, next += BLOCK_SIZE) {
        prefetch_bytes((double *)residuals.buf + CHANNEL_COUNT * next, CHANNEL_COUNT * BLOCK_SIZE * sizeof(double));
        prefetch_bytes((float *)couplings.buf + next, BLOCK_SIZE * sizeof(float));
        for (int channel = 0; channel < CHANNEL_COUNT; channel++)
            prefetch_bytes((float *)noised.buf + channel * count + next, BLOCK_SIZE * sizeof(float));
        double *first = (double *)random.buf + pair;
        convert_to_normals(first, first + pair_count, Py_MIN(BLOCK_PAIR_COUNT, pair_count - pair));
    }
    for (Py_ssize_t field = 0; field < field_count; field++) {
        Py_ssize_t first = Py_MAX(start, starts[field]), size = Py_MIN(end, starts[field + 1]) - first;
        if (size <= 0) continue;
        double max_coupling = ((double *)max_couplings.buf)[field];
        double min_deviation = ((double *)min_deviations.buf)[field];
        clamp_couplings((Float *)couplings.buf + first, size, max_coupling);
        mask_field((double *)residuals.buf + CHANNEL_COUNT * first, (float *)noised.buf + first,
                   (double *)random.buf + (first - start), (float *)couplings.buf + first, size, count,
                   end - start, min_deviation * sqrt(max_coupling * (2 - max_coupling)));
    }
    Py_RETURN_NONE;
}

DEFINE_MODULE(_mechanism, METHOD(add_rows), METHOD(mask_and_drain))
