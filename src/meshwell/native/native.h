/* Argument handling and numeric functions shared by the native modules. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>

/* Compile a loop once per instruction set; the dynamic loader selects one. */
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && __GNUC__ >= 12
#define VECTORIZED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define VECTORIZED
#endif

#define INLINE static inline __attribute__((always_inline))

#define MAX_LOGIT 30.0f /* as in features/scores.py */

/* A buffer for the "y*" and "w*" formats that is released at the end of its scope. */
#define BUFFER(name) Py_buffer name __attribute__((cleanup(PyBuffer_Release))) = {0}

/* A new reference that is released at the end of its scope. */
static inline void release_object(PyObject **object) { Py_XDECREF(*object); }
#define OWNED(name) PyObject *name __attribute__((cleanup(release_object)))

#define COUNT(buffer, type) ((buffer).len / (Py_ssize_t)sizeof(type))

#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition)

#define METHOD(name) {#name, (PyCFunction)name, METH_VARARGS, NULL}

#define DEFINE_MODULE(name, ...)                                                          \
    static PyMethodDef methods[] = {__VA_ARGS__, {NULL, NULL, 0, NULL}};                  \
    static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, #name, NULL, -1, methods}; \
    PyMODINIT_FUNC PyInit_##name(void) { return PyModule_Create(&module); }

/* Whether every one of `count` parameter indexes is below `parameter_count`. */
INLINE int are_indexes_valid(const uint16_t *indexes, Py_ssize_t count, Py_ssize_t parameter_count) {
    uint16_t largest = 0;
    for (Py_ssize_t i = 0; i < count; i++) largest = indexes[i] > largest ? indexes[i] : largest;
    return count == 0 || largest < parameter_count;
}

/* The increment and the output function of SplitMix64. */
#define GOLDEN_RATIO 0x9E3779B97F4A7C15ULL
INLINE uint64_t mix_bits(uint64_t x) {
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9ULL;
    x = (x ^ x >> 27) * 0x94D049BB133111EBULL;
    return x ^ x >> 31;
}

/* log2(value) within 4e-7 plus rounding, for a positive normal value. */
INLINE float compute_log2(float value) {
    int32_t bits;
    memcpy(&bits, &value, sizeof bits);
    int32_t whole = (bits - 0x3f3504f3) >> 23; /* leaves a mantissa from sqrt(1/2) to sqrt(2) */
    bits -= whole * (1 << 23);
    memcpy(&value, &bits, sizeof value);
    float x = value - 1, square = x * x;
    return whole + x * ((1.4426997f - x * 0.72137587f) + square * (0.48046501f - x * 0.35896185f) +
                        square * square * ((0.29726299f - x * 0.27269801f) + square * 0.17063313f));
}
