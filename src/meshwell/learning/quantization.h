/* Encodes and decodes the blocks of a release. quantization.py describes the encoding. */
#pragma once

#include "native.h"

#define BLOCK_SIZE 128
#define STEP_CODES_PER_OCTAVE 12
#define UNIT_STEP_CODE 208 /* steps range from 6e-6 to 15 */

typedef struct {
    int32_t start, count, is_wide, payload_offset;
} Block;

static float steps[256]; /* by code; a call to exp2f would spill the caller's vectors */

__attribute__((constructor)) static void fill_steps(void) {
    for (volatile int code = 0; code < 256; code++) /* the vector exp2f would round differently */
        steps[code] = exp2f((float)(code - UNIT_STEP_CODE) / STEP_CODES_PER_OCTAVE);
}

INLINE float get_center(Block block) { return block.is_wide ? 127.5f : 7.5f; }

INLINE int count_value_bytes(Block block) {
    return block.is_wide ? block.count : (block.count + 1) / 2;
}

static Py_ssize_t count_parameters(const Py_buffer *blocks) {
    Block last = ((Block *)blocks->buf)[COUNT(*blocks, Block) - 1];
    return last.start + last.count;
}

static Py_ssize_t count_payload_bytes(const Py_buffer *blocks) {
    Block last = ((Block *)blocks->buf)[COUNT(*blocks, Block) - 1];
    return last.payload_offset + 1 + count_value_bytes(last);
}

/* A uniform value in [0, 1). Rounding is post-processing, so it needs no secure generator. */
INLINE float hash_to_uniform(uint32_t value) {
    value *= 0x9E3779B1u;
    value = (value ^ value >> 15) * 0x85EBCA77u;
    value = (value ^ value >> 13) * 0xC2B2AE3Du;
    return (float)(int32_t)(value >> 8) * 0x1p-24f;
}

/* A 4-bit block keeps its first half in the low nibbles and its second half in the high ones. */
VECTORIZED static void encode_blocks(uint8_t *payload, const float *parameters, const Block *blocks,
                                     Py_ssize_t block_count, uint32_t seed) {
    for (Py_ssize_t index = 0; index < block_count; index++) {
        Block block = blocks[index];
        const float *values = parameters + block.start;
        float center = get_center(block), largest = 1e-12f;
        for (int i = 0; i < block.count; i++) largest = fmaxf(largest, fabsf(values[i]));
        float code = ceilf(log2f(largest / center) * STEP_CODES_PER_OCTAVE) + UNIT_STEP_CODE;
        uint8_t *bytes = payload + block.payload_offset;
        *bytes = fminf(255, fmaxf(0, code));
        float inverse_step = 1 / steps[*bytes++];
        int32_t levels[BLOCK_SIZE + 1];
        for (int i = 0; i < block.count; i++) {
            float dither = hash_to_uniform(seed + block.start + i);
            levels[i] = fminf(2 * center, fmaxf(0, values[i] * inverse_step + center + dither));
        }
        levels[block.count] = 0;
        int byte_count = count_value_bytes(block);
        if (block.is_wide)
            for (int i = 0; i < byte_count; i++) bytes[i] = levels[i];
        else
            for (int i = 0; i < byte_count; i++) bytes[i] = levels[i] | levels[byte_count + i] << 4;
    }
}

INLINE void decode_nibbles(float *restrict values, const uint8_t *bytes, int byte_count, float center,
                           float step) {
    for (int i = 0; i < byte_count; i++) values[i] = ((bytes[i] & 15) - center) * step;
    for (int i = 0; i < byte_count; i++) values[byte_count + i] = ((bytes[i] >> 4) - center) * step;
}

/* Writes BLOCK_SIZE values, padded with zeros. */
INLINE void decode_block(float *restrict values, const uint8_t *payload, Block block) {
    const uint8_t *bytes = payload + block.payload_offset;
    float step = steps[*bytes++], center = get_center(block);
    if (!block.is_wide && block.count == BLOCK_SIZE) { /* the constant count unrolls the loops */
        decode_nibbles(values, bytes, BLOCK_SIZE / 2, center, step);
        return;
    }
    if (block.is_wide)
        for (int i = 0; i < block.count; i++) values[i] = (bytes[i] - center) * step;
    else
        decode_nibbles(values, bytes, count_value_bytes(block), center, step);
    for (int i = block.count; i < BLOCK_SIZE; i++) values[i] = 0;
}
