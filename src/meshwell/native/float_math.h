/* Single-precision functions that the compiler can vectorize without -ffast-math. */
#pragma once
#include "native.h"

#define LOG2_E ((float)M_LOG2E)

INLINE float select_min(float first, float second) { return first < second ? first : second; }
INLINE float select_max(float first, float second) { return first > second ? first : second; }

/* 2^exponent within a relative 3e-7. It is always a normal number, as compute_log2 requires. */
INLINE float compute_exp2(float exponent) {
    exponent = select_min(select_max(exponent, -120), 120);
    int32_t biased = exponent + 127.5f, bits = biased << 23;
    float x = (exponent - (biased - 127)) * (float)M_LN2, power;
    memcpy(&power, &bits, sizeof power);
    return power * (1 + x * (1 + x * (1 / 2.f + x * (1 / 6.f + x * (1 / 24.f + x * (1 / 120.f + x * (1 / 720.f)))))));
}

INLINE float compute_exp(float exponent) { return compute_exp2(LOG2_E * exponent); }
INLINE float compute_log(float value) { return (float)M_LN2 * compute_log2(value); }
INLINE float compute_square(float value) { return value * value; }

/* Whether every one of the int64 `indexes` is from 0 to `count` - 1. */
INLINE int are_indexes_below(const Py_buffer *indexes, Py_ssize_t count) {
    int is_valid = 1;
    for (Py_ssize_t i = 0; i < COUNT(*indexes, int64_t); i++) is_valid &= ((uint64_t *)indexes->buf)[i] < (uint64_t)count;
    return is_valid;
}
