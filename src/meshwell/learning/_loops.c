/* The native module of this package: one round of mixing, the codec that it inlines, and step.h. */
#include "defense.h"
#include "quantization.h"
#include "step.h"

INLINE void fill_reference(Reference *restrict reference, const Link *links, int link_count,
                           Py_ssize_t index, const int16_t *spreads, const Limits *limits) {
    FOR_WINDOWS(w) {
        Row median;
        compute_median_flows(median, links, link_count, index, w);
        FOR_LANES(i) reference->range_minima[w][i] = min16(0, median[i]);
        FOR_LANES(i) reference->range_maxima[w][i] = max16(0, median[i]);
    }
    FOR_LANES(i) {
        float spread = reference->spreads[i] = fmaxf(spreads[i], limits->min_spread);
        reference->inverse_variances[i] = 1 / (spread * spread);
    }
}

VECTORIZED static void mix_blocks(float *restrict consensus, const float *own_release,
                                  const Block *blocks, Py_ssize_t block_count, const uint8_t *own_payload,
                                  Link *links, int link_count, Row *spreads, const float *shares,
                                  int64_t round, const Limits *limits) {
    int32_t total[BLOCK_SIZE] = {0};
    start_row_limits(links, link_count, limits);
    for (Py_ssize_t index = 0, updated = round % limits->interval; index < block_count; index++) {
        Block block = blocks[index];
        int is_updated = index == updated;
        if (is_updated) {
            update_spreads(spreads[index], links, link_count, index, limits);
            updated += limits->interval;
        }
        /* The arrays have left the cache since the last round, and are more streams than it tracks. */
        Py_ssize_t prefetch_index = Py_MIN(index + 2, block_count - 1);
        prefetch_bytes(spreads + prefetch_index, sizeof(Row));
        prefetch_bytes(shares + prefetch_index * BLOCK_SIZE, BLOCK_SIZE * sizeof(float));
        Reference reference;
        reference.shares = shares + index * BLOCK_SIZE;
        fill_reference(&reference, links, link_count, index, spreads[index], limits);
        decode_block(reference.own, own_payload, block);
        float pulls[MAX_LINK_COUNT][BLOCK_SIZE], clamped[MAX_LINK_COUNT][BLOCK_SIZE];
        float energies[MAX_LINK_COUNT];
        Sums sums[MAX_LINK_COUNT];
        for (int k = 0; k < link_count; k++) {
            prefetch_bytes(links[k].account->blocks + prefetch_index, sizeof(*links->account->blocks));
            __builtin_prefetch(links[k].payload + blocks[prefetch_index].payload_offset + BLOCK_SIZE / 2);
            decode_block(pulls[k], links[k].payload, block);
            float weight = links[k].weight / FLOW_UNIT;
            FOR_LANES(i) pulls[k][i] = weight * (pulls[k][i] - reference.own[i]);
            sums[k] = clamp_pulls(clamped[k], pulls[k], links[k].account->blocks[index].flows,
                                  &reference, links[k].tolerance, limits);
            energies[k] = sums[k].block_energy;
        }
        float budget = compute_budget(energies, link_count, limits->block_level * block.count,
                                      limits->block_allowance, limits);
        prefetch_bytes(consensus + blocks[prefetch_index].start, BLOCK_SIZE * sizeof(float));
        prefetch_bytes(own_release + blocks[prefetch_index].start, BLOCK_SIZE * sizeof(float));
        for (int k = 0; k < link_count; k++) {
            float gain = compute_gain(links + k, sums[k], budget);
            admit_pulls(total, links[k].account->blocks[index].flows, clamped[k], gain);
            if (is_updated)
                record_statistics(links + k, index, pulls[k], clamped[k], reference.spreads, gain, block.count);
        }
        float *restrict output = consensus + block.start;
        const float *input = own_release + block.start;
        for (Py_ssize_t i = 0; i < block.count; i++) {
            output[i] = input[i] + FLOW_UNIT * total[i];
            total[i] = 0;
        }
    }
}

static PyObject *quantize(PyObject *self, PyObject *args) {
    BUFFER(parameters); BUFFER(blocks);
    unsigned int seed;
    if (!PyArg_ParseTuple(args, "y*y*I", &parameters, &blocks, &seed)) return NULL;
    REQUIRE(COUNT(parameters, float) == count_parameters(&blocks));
    PyObject *payload = PyBytes_FromStringAndSize(NULL, count_payload_bytes(&blocks));
    if (payload)
        encode_blocks((uint8_t *)PyBytes_AS_STRING(payload), parameters.buf, blocks.buf,
                      COUNT(blocks, Block), seed);
    return payload;
}

static PyObject *dequantize(PyObject *self, PyObject *args) {
    BUFFER(parameters); BUFFER(blocks); BUFFER(payload);
    if (!PyArg_ParseTuple(args, "w*y*y*", &parameters, &blocks, &payload)) return NULL;
    REQUIRE(COUNT(parameters, float) == count_parameters(&blocks));
    REQUIRE(payload.len == count_payload_bytes(&blocks));
    for (Py_ssize_t index = 0; index < COUNT(blocks, Block); index++) {
        Block block = ((Block *)blocks.buf)[index];
        float values[BLOCK_SIZE];
        decode_block(values, payload.buf, block);
        memcpy((float *)parameters.buf + block.start, values, block.count * sizeof(float));
    }
    Py_RETURN_NONE;
}

/* Fill `link` from the fields of a NeighborRelease and its account. Returns a new reference to the account. */
static PyObject *parse_link(Link *link, PyObject *neighbor, PyObject *accounts,
                            Py_ssize_t payload_bytes, Py_ssize_t block_count) {
    PyObject *slot, *payload;
    float degree, delay_rounds;
    REQUIRE(PyTuple_Check(neighbor));
    if (!PyArg_ParseTuple(neighbor, "OSfff", &slot, &payload, &degree, &delay_rounds, &link->tolerance))
        return NULL;
    REQUIRE(PyBytes_GET_SIZE(payload) == payload_bytes && link->tolerance > 0);
    PyObject *account = PyObject_GetItem(accounts, slot);
    if (!account) return NULL;
    Py_ssize_t block_bytes = sizeof(*link->account->blocks) + sizeof(*link->statistics);
    Py_buffer *view = PyMemoryView_Check(account) ? PyMemoryView_GET_BUFFER(account) : NULL;
    int is_valid = view && view->len == (Py_ssize_t)sizeof(Account) + block_count * block_bytes &&
                   !view->readonly && (uintptr_t)view->buf % _Alignof(Account) == 0;
    if (!is_valid) Py_DECREF(account);
    REQUIRE(is_valid);
    link->payload = (uint8_t *)PyBytes_AS_STRING(payload);
    link->weight = 1 / ((1 + degree) * (1 + delay_rounds));
    link->account = view->buf;
    link->statistics = (void *)(link->account->blocks + block_count);
    return account;
}

static PyObject *mix(PyObject *self, PyObject *args) {
    BUFFER(consensus); BUFFER(own_release); BUFFER(blocks); BUFFER(own_payload);
    BUFFER(spreads); BUFFER(shares); BUFFER(packed_limits);
    PyObject *neighbors, *accounts;
    long long round;
    if (!PyArg_ParseTuple(args, "w*y*y*y*O!Ow*y*y*L", &consensus, &own_release, &blocks, &own_payload,
                          &PyTuple_Type, &neighbors, &accounts, &spreads, &shares, &packed_limits, &round))
        return NULL;
    Py_ssize_t block_count = COUNT(blocks, Block), link_count = PyTuple_GET_SIZE(neighbors);
    REQUIRE(COUNT(consensus, float) == count_parameters(&blocks) && own_release.len == consensus.len);
    REQUIRE(own_payload.len == count_payload_bytes(&blocks) && COUNT(spreads, Row) == block_count);
    REQUIRE(COUNT(shares, float) == block_count * BLOCK_SIZE && round >= 0);
    REQUIRE(link_count > 0 && link_count <= MAX_LINK_COUNT && packed_limits.len == sizeof(Limits));
    Limits limits;
    memcpy(&limits, packed_limits.buf, sizeof(Limits));
    REQUIRE(limits.interval > 0 && limits.min_spread > 0 && limits.max_offset <= MAX_FLOW / 2);
    Link links[MAX_LINK_COUNT];
    PyObject *references[MAX_LINK_COUNT];
    int count = 0;
    for (; count < link_count; count++) {
        references[count] = parse_link(links + count, PyTuple_GET_ITEM(neighbors, count), accounts,
                                       own_payload.len, block_count);
        if (!references[count]) break;
        decay_absent_flows(links[count].account, block_count, round, &limits);
    }
    if (count == link_count)
        mix_blocks(consensus.buf, own_release.buf, blocks.buf, block_count, own_payload.buf, links,
                   link_count, spreads.buf, shares.buf, round, &limits);
    for (int k = 0; k < count; k++) Py_DECREF(references[k]);
    return count == link_count ? Py_NewRef(Py_None) : NULL;
}

DEFINE_MODULE(_loops, METHOD(quantize), METHOD(dequantize), METHOD(mix), METHOD(apply_draw),
              METHOD(add_sample), METHOD(update_average), METHOD(add_arrays))
