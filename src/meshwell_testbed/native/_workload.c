/* The standard workload's rows, 7 times as fast as their twin, tests/testbed/numpy_workload.py.
 *
 * Random numbers are counter-based (SplitMix64), so a row depends only on its segment's key and its
 * position in the segment. Every block is computed in full, also the last one: scalar and vector
 * `exp` differ in the last bit, and a row must not depend on where it falls in a block. */
#include "native.h"

#define BLOCK 64
#define CODED_COUNT 7
#define NUMERIC_COUNT 3
#define KNOT_COUNT 9
#define MERCHANT_COUNT 50000
#define REGION_COUNT 50
#define CARDS_PER_MEMBER 2000000
#define DRAWS_PER_ROW 32

/* The orders of these enumerations are those of the tuples in workload/standard.py. */
enum { ENTRY_MODE = 1, MERCHANT = CODED_COUNT, MCC, COUNTRY, REGION, CARD, INTEGER_COUNT };
enum { PROBABILITY = NUMERIC_COUNT, LABEL_UNIFORM, FLOAT_COUNT };
enum {
    COUNTRY_TABLE = CODED_COUNT + NUMERIC_COUNT,
    REGION_TABLE, MCC_TABLE, MCC_ENTRY_MODE_TABLE, MCC_AMOUNT_TABLE, MERCHANT_TABLE, TABLE_COUNT
};

typedef struct {
    const double *tables[TABLE_COUNT];
    const int64_t *table_sizes;
    const int64_t *merchant_mcc, *merchant_country;
    const double (*log_normals)[2]; /* mean and standard deviation of each numeric column's log */
    double bias, home_region_share;
} Distribution;

typedef struct {
    uint64_t counters[BLOCK];
    int64_t members[BLOCK];
    int64_t integers[INTEGER_COUNT][BLOCK];
    double floats[FLOAT_COUNT][BLOCK];
    double logits[BLOCK];
} Block;

#define FOR_ROWS _Pragma("GCC unroll 1") for (int i = 0; i < BLOCK; i++)

/* Draw each row's next uniform in the open interval (0, 1), with 31 bits. */
INLINE void draw_uniforms(Block *block, double *restrict uniforms) {
    FOR_ROWS {
        block->counters[i] += GOLDEN_RATIO;
        uniforms[i] = ((int32_t)(mix_bits(block->counters[i]) >> 33) + 0.5) * 0x1p-31;
    }
}

INLINE void convert_to_zipf(const double *uniforms, int64_t count, int64_t *restrict ranks) {
    double scale = log(count + 1.0);
    FOR_ROWS ranks[i] = (int32_t)(exp(scale * uniforms[i]) - 1);
}

INLINE void draw_codes(const Distribution *distribution, Block *block) {
    double uniforms[BLOCK];
    int64_t(*codes)[BLOCK] = block->integers;
    FOR_ROWS block->logits[i] = distribution->bias;
    for (int column = 0; column < CODED_COUNT; column++) {
        draw_uniforms(block, uniforms);
        convert_to_zipf(uniforms, distribution->table_sizes[column], codes[column]);
        FOR_ROWS block->logits[i] += distribution->tables[column][codes[column][i]];
    }
    draw_uniforms(block, uniforms);
    FOR_ROWS uniforms[i] = exp(0.3 * log(uniforms[i]));
    convert_to_zipf(uniforms, CARDS_PER_MEMBER, codes[CARD]);
    FOR_ROWS codes[CARD][i] += block->members[i] * CARDS_PER_MEMBER;
    draw_uniforms(block, uniforms);
    convert_to_zipf(uniforms, MERCHANT_COUNT, codes[MERCHANT]);
    draw_uniforms(block, uniforms);
    FOR_ROWS {
        uint32_t merchant = codes[MERCHANT][i], home = (uint32_t)block->members[i] % REGION_COUNT;
        uint32_t region = uniforms[i] < distribution->home_region_share ? home : merchant % REGION_COUNT;
        codes[MERCHANT][i] = merchant - merchant % REGION_COUNT + region;
        codes[REGION][i] = region;
    }
    FOR_ROWS {
        int64_t merchant = codes[MERCHANT][i];
        int64_t mcc = codes[MCC][i] = distribution->merchant_mcc[merchant];
        int64_t country = codes[COUNTRY][i] = distribution->merchant_country[merchant];
        int64_t cross = mcc * distribution->table_sizes[ENTRY_MODE] + codes[ENTRY_MODE][i];
        block->logits[i] += distribution->tables[MERCHANT_TABLE][merchant] + distribution->tables[MCC_TABLE][mcc] +
                            distribution->tables[COUNTRY_TABLE][country] +
                            distribution->tables[REGION_TABLE][codes[REGION][i]] +
                            distribution->tables[MCC_ENTRY_MODE_TABLE][cross];
    }
}

/* Numeric columns are written in hundredths, since -ffast-math would make the division inexact. */
INLINE void draw_numbers(const Distribution *distribution, Block *block) {
    double radii[BLOCK], angles[BLOCK], positions[BLOCK];
    for (int column = 0; column < NUMERIC_COUNT; column++) {
        const double *knots = distribution->tables[CODED_COUNT + column];
        double mean = distribution->log_normals[column][0], deviation = distribution->log_normals[column][1];
        draw_uniforms(block, radii);
        draw_uniforms(block, angles);
        FOR_ROWS {
            double z_score = sqrt(-2 * log(radii[i])) * cos(2 * M_PI * angles[i]);
            block->floats[column][i] = rint(100 * exp(mean + deviation * z_score));
            positions[i] = fmin(KNOT_COUNT - 1, fmax(0, 1.5 * z_score + 4));
        }
        FOR_ROWS {
            int knot = (int)fmin(positions[i], KNOT_COUNT - 2);
            block->logits[i] += knots[knot] + (positions[i] - knot) * (knots[knot + 1] - knots[knot]);
        }
        if (column == 0) FOR_ROWS {
            int64_t cross = block->integers[MCC][i] * KNOT_COUNT + (int)(positions[i] + 0.5);
            block->logits[i] += distribution->tables[MCC_AMOUNT_TABLE][cross];
        }
    }
}

VECTORIZED static void fill_block(const Distribution *distribution, Block *block) {
    draw_codes(distribution, block);
    draw_numbers(distribution, block);
    draw_uniforms(block, block->floats[LABEL_UNIFORM]);
    FOR_ROWS block->floats[PROBABILITY][i] = 1 / (1 + exp(-block->logits[i]));
}

static PyObject *generate_rows(PyObject *self, PyObject *args) {
    BUFFER(weights); BUFFER(sizes); BUFFER(mcc); BUFFER(country); BUFFER(log_normals);
    BUFFER(members); BUFFER(counts); BUFFER(integers); BUFFER(floats);
    Distribution distribution;
    unsigned long long key;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*ddKy*y*w*w*", &weights, &sizes, &mcc, &country,
                          &log_normals, &distribution.bias, &distribution.home_region_share, &key,
                          &members, &counts, &integers, &floats))
        return NULL;
    REQUIRE(COUNT(sizes, int64_t) == TABLE_COUNT && members.len == counts.len);
    REQUIRE(COUNT(mcc, int64_t) == MERCHANT_COUNT && country.len == mcc.len);
    REQUIRE(COUNT(log_normals, double) == 2 * NUMERIC_COUNT);
    distribution.table_sizes = sizes.buf, distribution.log_normals = log_normals.buf;
    distribution.merchant_mcc = mcc.buf, distribution.merchant_country = country.buf;
    Py_ssize_t weight_count = 0, row_count = 0;
    for (int table = 0; table < TABLE_COUNT; table++) {
        distribution.tables[table] = (const double *)weights.buf + weight_count;
        weight_count += distribution.table_sizes[table];
    }
    const int64_t *segment_members = members.buf, *segment_counts = counts.buf;
    for (Py_ssize_t i = 0; i < COUNT(counts, int64_t); i++) {
        REQUIRE(segment_counts[i] >= 0);
        row_count += segment_counts[i];
    }
    REQUIRE(COUNT(weights, double) == weight_count);
    REQUIRE(COUNT(integers, int64_t) == INTEGER_COUNT * row_count);
    REQUIRE(COUNT(floats, double) == FLOAT_COUNT * row_count);

    Py_BEGIN_ALLOW_THREADS
    Block block = {0};
    Py_ssize_t segment = -1, remaining_count = 0;
    uint64_t counter = 0;
    for (Py_ssize_t start = 0; start < row_count; start += BLOCK) {
        Py_ssize_t size = Py_MIN(BLOCK, row_count - start);
        for (int i = 0; i < size; i++, remaining_count--) {
            while (remaining_count == 0) {
                remaining_count = segment_counts[++segment];
                counter = mix_bits(key + segment_members[segment] * GOLDEN_RATIO);
            }
            block.members[i] = segment_members[segment];
            block.counters[i] = counter += DRAWS_PER_ROW * GOLDEN_RATIO;
        }
        fill_block(&distribution, &block);
        for (int c = 0; c < INTEGER_COUNT; c++)
            memcpy((int64_t *)integers.buf + c * row_count + start, block.integers[c], 8 * size);
        for (int c = 0; c < FLOAT_COUNT; c++)
            memcpy((double *)floats.buf + c * row_count + start, block.floats[c], 8 * size);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

DEFINE_MODULE(_workload, METHOD(generate_rows))
