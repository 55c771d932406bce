/* Flow limiting. defense.py describes the rule and owns its constants. */
#pragma once

#include "quantization.h"
#include <float.h>

#define FLOW_UNIT 0x1p-9f /* in logits; the unit of flows, pulls, spreads and limits */
#define MAX_FLOW 16000    /* the sum or difference of two flows fits in 16 bits */
#define MAX_LINK_COUNT 8
#define FOR_LANES(i) for (int i = 0; i < BLOCK_SIZE; i++)
#define UNROLLED _Pragma("GCC unroll 8")
#define FOR_WINDOWS(w) for (int w = 0; w < WINDOW_COUNT; w++)

enum { SHORT_WINDOW, LONG_WINDOW, WINDOW_COUNT };
typedef int16_t Row[BLOCK_SIZE]; /* a short block is padded with zeros */

/* The bytes of one of `LinkAccounts` in defense.py. The statistics follow the blocks. */
typedef struct {
    int64_t next_round;           /* the round after the last one that mixed this link, or 0 */
    float mean_flow;              /* the short flow of the mean logit */
    float energies[WINDOW_COUNT]; /* the row energies of its offsets after that round */
    struct { Row flows[WINDOW_COUNT]; } blocks[] __attribute__((aligned(64)));
} Account;

typedef struct {
    const uint8_t *payload;
    float weight, tolerance;
    Account *account;
    float (*statistics)[2]; /* per block: limited count, largest rejected pull in spreads */
    /* What is left of this round's limits over all blocks. */
    float min_mean_flow, max_mean_flow, energy_slacks[WINDOW_COUNT];
} Link;

typedef struct {
    int interval; /* a block is updated in the rounds that equal its index modulo `interval` */
    float smoothing, dither, retentions[WINDOW_COUNT], mean_retention;
    float min_spread, max_offset, peaks[WINDOW_COUNT], mean_peak, energy_factor;
    float block_level, block_allowance, row_floors[WINDOW_COUNT], row_allowances[WINDOW_COUNT];
} Limits;

/* Sums over one block of one link, and what admitting all of its pulls adds to them. */
typedef struct {
    float block_energy, block_change, mean_change;
    float row_energies[WINDOW_COUNT], row_changes[WINDOW_COUNT];
} Sums;

INLINE int16_t min16(int16_t a, int16_t b) { return a < b ? a : b; }
INLINE int16_t max16(int16_t a, int16_t b) { return a > b ? a : b; }

/* With a constant `count` this unrolls into a sorting network in registers. */
INLINE void select_middles(Row *restrict middles, const int16_t *const *rows, int count) {
    FOR_LANES(i) {
        int16_t values[MAX_LINK_COUNT];
        UNROLLED for (int k = 0; k < count; k++) values[k] = rows[k][i];
        UNROLLED for (int pass = 0; pass < count; pass++)
            UNROLLED for (int k = pass & 1; k + 1 < count; k += 2) {
                int16_t smaller = min16(values[k], values[k + 1]);
                values[k + 1] = max16(values[k], values[k + 1]);
                values[k] = smaller;
            }
        middles[0][i] = values[(count - 1) / 2];
        middles[1][i] = values[count / 2];
    }
}

/* Write the lower and the upper median of `count` rows to `middles`. */
VECTORIZED static void compute_middles(Row *restrict middles, const int16_t *const *rows, int count) {
#define CASE(constant) case constant: select_middles(middles, rows, constant); break
    switch (count) { CASE(1); CASE(2); CASE(3); CASE(4); CASE(5); CASE(6); CASE(7); CASE(8); }
#undef CASE
}

INLINE void compute_median_flows(int16_t *restrict median, const Link *links, int link_count,
                                 Py_ssize_t index, int window) {
    const int16_t *rows[MAX_LINK_COUNT];
    Row middles[2];
    for (int k = 0; k < link_count; k++) rows[k] = links[k].account->blocks[index].flows[window];
    compute_middles(middles, rows, link_count);
    FOR_LANES(i) median[i] = (int16_t)(middles[0][i] + middles[1][i]) >> 1;
}

/* Once per interval: measure how far the links' short flows diverge, then decay all flows. */
INLINE void update_spreads(int16_t *restrict spreads, const Link *links, int link_count,
                           Py_ssize_t index, const Limits *limits) {
    Row deviations[MAX_LINK_COUNT], median, middles[2];
    const int16_t *rows[MAX_LINK_COUNT];
    compute_median_flows(median, links, link_count, index, SHORT_WINDOW);
    for (int k = 0; k < link_count; k++) {
        Row *restrict flows = links[k].account->blocks[index].flows;
        rows[k] = deviations[k];
        FOR_LANES(i) deviations[k][i] = min16(MAX_FLOW, abs(flows[SHORT_WINDOW][i] - median[i]));
        FOR_WINDOWS(w) FOR_LANES(i) flows[w][i] =
            floorf(flows[w][i] * limits->retentions[w] + limits->dither);
    }
    compute_middles(middles, rows, link_count);
    FOR_LANES(i) spreads[i] =
        rintf(spreads[i] + limits->smoothing * (middles[1][i] - spreads[i]));
}

/* Apply the decay that a link missed while it was absent. */
static void decay_absent_flows(Account *account, Py_ssize_t block_count, int64_t round,
                               const Limits *limits) {
    int64_t interval_count = (round - account->next_round) / limits->interval;
    if (interval_count > 0 && account->next_round > 0) FOR_WINDOWS(w) {
        float retention = powf(limits->retentions[w], interval_count);
        for (Py_ssize_t index = 0; index < block_count; index++) {
            int16_t *flows = account->blocks[index].flows[w];
            FOR_LANES(i) flows[i] = rintf(flows[i] * retention);
        }
    }
    account->next_round = round + 1;
}

/* The element of `values` that would have index `rank` if the `count` elements were sorted. */
INLINE float select_rank(const float *values, int count, int rank) {
    float selected = -FLT_MAX;
    for (int k = 0; k < count; k++) {
        int smaller_count = 0;
        for (int other = 0; other < count; other++) smaller_count += values[other] < values[k];
        selected = fmaxf(selected, smaller_count <= rank ? values[k] : -FLT_MAX);
    }
    return selected;
}

/* The energy that a link with tolerance 1 may have, given every link's. */
INLINE float compute_budget(const float *energies, int link_count, float floor, float allowance,
                            const Limits *limits) {
    float typical = fmaxf(floor, select_rank(energies, link_count, (link_count - 1) / 2));
    return limits->energy_factor * typical + allowance;
}

/* Set the limits over all blocks from the previous round's sums, and start this round's sums. */
INLINE void start_row_limits(Link *links, int link_count, const Limits *limits) {
    float values[MAX_LINK_COUNT];
    for (int k = 0; k < link_count; k++) values[k] = links[k].account->mean_flow *= limits->mean_retention;
    float median = (select_rank(values, link_count, (link_count - 1) / 2) +
                    select_rank(values, link_count, link_count / 2)) / 2;
    for (int k = 0; k < link_count; k++) {
        links[k].min_mean_flow = fminf(0, median) - links[k].tolerance * limits->mean_peak;
        links[k].max_mean_flow = fmaxf(0, median) + links[k].tolerance * limits->mean_peak;
    }
    FOR_WINDOWS(w) {
        for (int k = 0; k < link_count; k++) values[k] = links[k].account->energies[w];
        float budget = compute_budget(values, link_count, limits->row_floors[w],
                                      limits->row_allowances[w], limits);
        for (int k = 0; k < link_count; k++) {
            links[k].energy_slacks[w] = links[k].tolerance * links[k].tolerance * budget - values[k];
            links[k].account->energies[w] = 0;
        }
    }
}

/* What the links of one block have in common. An offset is a flow's distance from its range. */
typedef struct {
    Row range_minima[WINDOW_COUNT], range_maxima[WINDOW_COUNT];
    float own[BLOCK_SIZE], spreads[BLOCK_SIZE], inverse_variances[BLOCK_SIZE];
    const float *shares;
} Reference;

INLINE int16_t compute_offset(Row *flows, const Reference *reference, int window, int i) {
    int16_t flow = flows[window][i];
    return flow - min16(reference->range_maxima[window][i], max16(reference->range_minima[window][i], flow));
}

/* Reduce each pull so that it takes no flow beyond its peak, and sum the block's energies. */
INLINE Sums clamp_pulls(float *restrict clamped, const float *pulls, Row *flows,
                        const Reference *reference, float tolerance, const Limits *limits) {
    float short_peak = limits->peaks[SHORT_WINDOW] * tolerance;
    float long_peak = limits->peaks[LONG_WINDOW] * tolerance, max_offset = limits->max_offset;
    float block_energy = 0, block_change = 0, mean_change = 0;
    float short_energy = 0, long_energy = 0, short_change = 0, long_change = 0;
#pragma GCC unroll 4
    FOR_LANES(i) {
        float short_offset = compute_offset(flows, reference, SHORT_WINDOW, i);
        float long_offset = compute_offset(flows, reference, LONG_WINDOW, i);
        float short_limit = short_peak * reference->spreads[i];
        float long_limit = fminf(max_offset, long_peak * reference->spreads[i]);
        float sign = copysignf(1, pulls[i]), magnitude = fminf(fabsf(pulls[i]), max_offset);
        float slack = fminf(short_limit - sign * short_offset, long_limit - sign * long_offset);
        float pull = clamped[i] = sign * fmaxf(0, fminf(magnitude, slack)), share = reference->shares[i];
        float long_square = long_offset * long_offset, long_step = pull * (2 * long_offset + pull);
        block_energy += reference->inverse_variances[i] * long_square;
        block_change += reference->inverse_variances[i] * long_step;
        long_energy += share * long_square;
        long_change += share * long_step;
        short_energy += share * short_offset * short_offset;
        short_change += share * pull * (2 * short_offset + pull);
        mean_change += share * pull;
    }
    return (Sums){block_energy, block_change, mean_change, {short_energy, long_energy},
                  {short_change, long_change}};
}

/* Lower `gain` until gain * change is within `slack`. Energies are convex in the gain, so that
   product is an upper bound of their change. A link that is outside a limit may still move back. */
INLINE float limit_gain(float gain, float change, float slack) {
    slack = fmaxf(0, slack);
    return gain * change <= slack ? gain : slack / change;
}

/* Return the share of a block's pulls that every limit admits, and charge it to the link. */
INLINE float compute_gain(Link *link, Sums sums, float block_budget) {
    Account *account = link->account;
    float block_slack = link->tolerance * link->tolerance * block_budget - sums.block_energy;
    float gain = limit_gain(1, sums.block_change, block_slack);
    gain = limit_gain(gain, sums.mean_change, link->max_mean_flow - account->mean_flow);
    gain = limit_gain(gain, -sums.mean_change, account->mean_flow - link->min_mean_flow);
    FOR_WINDOWS(w) gain = limit_gain(gain, sums.row_changes[w], link->energy_slacks[w]);
    account->mean_flow += gain * sums.mean_change;
    FOR_WINDOWS(w) {
        link->energy_slacks[w] -= gain * sums.row_changes[w];
        account->energies[w] += sums.row_energies[w] + gain * sums.row_changes[w];
    }
    return gain;
}

INLINE void admit_pulls(int32_t *restrict total, Row *restrict flows, const float *pulls, float gain) {
    FOR_LANES(i) {
        int32_t admitted = rintf(gain * pulls[i]);
        total[i] += admitted;
        FOR_WINDOWS(w) flows[w][i] = min16(MAX_FLOW, max16(-MAX_FLOW, flows[w][i] + (int16_t)admitted));
    }
}

INLINE void record_statistics(const Link *link, Py_ssize_t index, const float *pulls,
                              const float *clamped, const float *spreads, float gain, int count) {
    float clamped_count = 0, largest = 0;
    FOR_LANES(i) {
        float rejected = fabsf(pulls[i] - clamped[i]);
        clamped_count += rejected > 1;
        largest = fmaxf(largest, rejected / spreads[i]);
    }
    link->statistics[index][0] = count - gain * (count - clamped_count);
    link->statistics[index][1] = largest / link->tolerance;
}

