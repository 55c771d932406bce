/* Boosted trees, for local_features/trees.py. _trees.pyi describes each function, and
 * tests/local_features/test_trees.py states them in NumPy. */
#include "float_math.h"

enum { DEPTH = 5, LEAF_COUNT = 1 << DEPTH, BIN_COUNT = 64, BLOCK_ROW_COUNT = 1024 };

typedef struct { /* TREE_DTYPE. Node 1 is the root, and node n has the children 2n and 2n + 1. */
    uint8_t features[LEAF_COUNT], thresholds[LEAF_COUNT];
    float leaves[LEAF_COUNT];
} Tree;
typedef double Derivatives __attribute__((vector_size(16), aligned(8))); /* the error and the curvature */
typedef struct { Derivatives derivatives; const uint8_t *bins; } SampledRow;

/* A request for a few scores keeps the GIL, since it could wait 5 ms to regain it. */
#define RUN_WITHOUT_GIL(row_count, statement)                                          \
    PyThreadState *state = (row_count) > BLOCK_ROW_COUNT ? PyEval_SaveThread() : NULL; \
    statement;                                                                         \
    if (state) PyEval_RestoreThread(state)
#define FOR_BLOCKS(row_count) \
    for (Py_ssize_t start = 0, size; (size = Py_MIN(BLOCK_ROW_COUNT, (row_count) - start)) > 0; start += size)

VECTORIZED static void count_lower_edges(const float *values, const float *edges, Py_ssize_t width, Py_ssize_t count, uint8_t *restrict bins) {
    for (; width--; values += count, bins += count, edges += BIN_COUNT - 1)
        for (Py_ssize_t row = 0; row < count; row++) {
            int bin = 0;
#pragma GCC unroll 64
            for (int i = 0; i < BIN_COUNT - 1; i++) bin += values[row] > edges[i];
            bins[row] = bin;
        }
}

static PyObject *find_bins(PyObject *self, PyObject *args) {
    BUFFER(values); BUFFER(edges); BUFFER(bins);
    if (!PyArg_ParseTuple(args, "y*y*w*", &values, &edges, &bins)) return NULL;
    Py_ssize_t width = COUNT(edges, float) / (BIN_COUNT - 1);
    REQUIRE(width > 0 && COUNT(values, float) == bins.len);
    RUN_WITHOUT_GIL(bins.len / width, count_lower_edges(values.buf, edges.buf, width, bins.len / width, bins.buf));
    Py_RETURN_NONE;
}

VECTORIZED static void apply_split(const uint8_t *column, uint8_t threshold, uint8_t node, Py_ssize_t count, uint8_t *restrict nodes) {
    for (Py_ssize_t i = 0; i < count; i++) nodes[i] += (uint8_t)(node + (column[i] > threshold)) & -(nodes[i] == node);
}

/* Applying each split to a whole block takes fewer instructions than following the paths of over a few rows. */
static void add_leaves(const uint8_t *bins, Py_ssize_t count, const Tree *trees, Py_ssize_t tree_count, float *restrict logits) {
    FOR_BLOCKS(count) for (const Tree *tree = trees; tree < trees + tree_count; tree++) {
        uint8_t nodes[BLOCK_ROW_COUNT];
        memset(nodes, 1, size);
        if (size < 64)
            for (int level = 0; level < DEPTH; level++)
                for (Py_ssize_t i = 0; i < size; i++)
                    nodes[i] = 2 * nodes[i] + (bins[tree->features[nodes[i]] * count + start + i] > tree->thresholds[nodes[i]]);
        else
            for (int node = 1; node < LEAF_COUNT; node++)
                apply_split(bins + tree->features[node] * count + start, tree->thresholds[node], node, size, nodes);
        for (Py_ssize_t i = 0; i < size; i++) logits[start + i] += tree->leaves[nodes[i] - LEAF_COUNT];
    }
}

static PyObject *add_trees(PyObject *self, PyObject *args) {
    BUFFER(bins); BUFFER(buffer); BUFFER(logits);
    if (!PyArg_ParseTuple(args, "y*y*w*", &bins, &buffer, &logits)) return NULL;
    const Tree *trees = buffer.buf;
    uint8_t max_feature = 0;
    for (Py_ssize_t i = 0; i < COUNT(buffer, Tree); i++)
        for (int node = 0; node < LEAF_COUNT; node++) max_feature = Py_MAX(max_feature, trees[i].features[node]);
    REQUIRE((max_feature + 1) * COUNT(logits, float) <= bins.len);
    RUN_WITHOUT_GIL(COUNT(logits, float), add_leaves(bins.buf, COUNT(logits, float), trees, COUNT(buffer, Tree), logits.buf));
    Py_RETURN_NONE;
}

/* The odds of the label that the row does not have. */
INLINE float compute_wrong_odds(float logit, uint8_t label) { return compute_exp(logit * (1 - 2 * label)); }

/* The label minus the probability. */
INLINE float compute_error(float logit, uint8_t label) {
    float odds = compute_wrong_odds(logit, label);
    return (2 * label - 1) * odds / (1 + odds);
}

INLINE Derivatives compute_derivatives(float error, float weight) {
    return (Derivatives){weight * error, weight * fabsf(error) * (1 - fabsf(error))};
}

INLINE double sum_values(const float *values, Py_ssize_t count) {
    double sum = 0;
#pragma omp simd reduction(+ : sum)
    for (Py_ssize_t i = 0; i < count; i++) sum += values[i];
    return sum;
}

VECTORIZED static double sum_losses(const float *logits, const uint8_t *labels, const float *weights, Py_ssize_t count) {
    double loss = 0;
    FOR_BLOCKS(count) {
        float losses[BLOCK_ROW_COUNT];
        for (Py_ssize_t i = start; i < start + size; i++) losses[i - start] = weights[i] * compute_log(1 + compute_wrong_odds(logits[i], labels[i]));
        loss += sum_values(losses, size);
    }
    return loss;
}

static PyObject *compute_loss(PyObject *self, PyObject *args) {
    BUFFER(logits); BUFFER(labels); BUFFER(weights);
    if (!PyArg_ParseTuple(args, "y*y*y*", &logits, &labels, &weights)) return NULL;
    REQUIRE(COUNT(logits, float) == labels.len && COUNT(weights, float) == labels.len);
    return PyFloat_FromDouble(sum_losses(logits.buf, labels.buf, weights.buf, labels.len));
}

VECTORIZED static void sum_groups(const float *logits, const uint8_t *labels, const float *weights, const uint16_t *groups, Py_ssize_t count, Derivatives *sums) {
    FOR_BLOCKS(count) {
        double derivatives[BLOCK_ROW_COUNT][2];
        for (Py_ssize_t i = 0; i < size; i++) {
            float error = compute_error(logits[start + i], labels[start + i]), weight = weights[start + i];
            derivatives[i][0] = weight * error, derivatives[i][1] = weight * fabsf(error) * (1 - fabsf(error));
        }
        for (Py_ssize_t i = 0; i < size; i++) sums[groups[start + i]] += *(Derivatives *)derivatives[i];
    }
}

static PyObject *add_derivatives(PyObject *self, PyObject *args) {
    BUFFER(logits); BUFFER(labels); BUFFER(weights); BUFFER(groups); BUFFER(sums);
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*", &logits, &labels, &weights, &groups, &sums)) return NULL;
    REQUIRE(COUNT(logits, float) == labels.len && COUNT(weights, float) == labels.len && COUNT(groups, uint16_t) == labels.len);
    REQUIRE(are_indexes_valid(groups.buf, labels.len, COUNT(sums, Derivatives)));
    RUN_WITHOUT_GIL(labels.len, sum_groups(logits.buf, labels.buf, weights.buf, groups.buf, labels.len, sums.buf));
    Py_RETURN_NONE;
}

typedef struct {
    Py_ssize_t width;
    const uint8_t *is_allowed; /* by node and feature */
    double ridge;
    Tree *tree;
} Growth;

static void fill_histogram(Derivatives *histogram, Py_ssize_t width, const SampledRow *row, const SampledRow *end) {
    memset(histogram, 0, width * BIN_COUNT * sizeof(Derivatives));
    for (; row < end; row++) {
        const SampledRow copy = *row;
        const uint8_t *later_bins = row[end - row > 16 ? 16 : 0].bins;
        __builtin_prefetch(later_bins), __builtin_prefetch(later_bins + width - 1);
#pragma GCC unroll 4
        for (Py_ssize_t i = 0; i < width; i++) histogram[i * BIN_COUNT + copy.bins[i] % BIN_COUNT] += copy.derivatives;
    }
}

INLINE double compute_gain(Derivatives sum, double ridge) { return sum[0] * sum[0] / (sum[1] + ridge); }

/* `histogram` is that of the rows from `first` up to `end`, and is followed by one for each lower level. */
static void grow_node(const Growth *growth, int node, SampledRow *first, SampledRow *end, Derivatives total, Derivatives *histogram) {
    if (node >= LEAF_COUNT) {
        growth->tree->leaves[node - LEAF_COUNT] = total[0] / (total[1] + growth->ridge);
        return;
    }
    Py_ssize_t width = growth->width, best = BIN_COUNT - 1; /* On a tie, no split sends unseen values to an empty leaf. */
    Derivatives best_left = total;
    double best_gain = compute_gain(total, growth->ridge);
    for (Py_ssize_t feature = 0; feature < width && first < end; feature++) {
        Derivatives left = {0};
        for (int bin = 0; bin < BIN_COUNT - 1 && growth->is_allowed[node * width + feature]; bin++) {
            left += histogram[feature * BIN_COUNT + bin];
            double gain = compute_gain(left, growth->ridge) + compute_gain(total - left, growth->ridge);
            if (gain > best_gain * (1 + 1e-9)) best_gain = gain, best = feature * BIN_COUNT + bin, best_left = left;
        }
    }
    uint8_t feature = growth->tree->features[node] = best / BIN_COUNT, threshold = growth->tree->thresholds[node] = best % BIN_COUNT;
    SampledRow *middle = first;
    Derivatives *smaller = histogram + width * BIN_COUNT;
    if (2 * node < LEAF_COUNT) {
        for (SampledRow *row = first; row < end; row++) {
            SampledRow copy = *row;
            *row = *middle, *middle = copy, middle += copy.bins[feature] <= threshold;
        }
    }
    int is_right = end - middle < middle - first; /* The larger child's histogram is the difference. */
    SampledRow *bounds[] = {first, middle, end};
    Derivatives totals[] = {best_left, total - best_left};
    if (2 * node < LEAF_COUNT) {
        fill_histogram(smaller, width, bounds[is_right], bounds[is_right + 1]);
        for (Py_ssize_t i = 0; i < width * BIN_COUNT; i++) histogram[i] -= smaller[i];
    }
    grow_node(growth, 2 * node + is_right, bounds[is_right], bounds[is_right + 1], totals[is_right], smaller);
    grow_node(growth, 2 * node + !is_right, bounds[!is_right], bounds[!is_right + 1], totals[!is_right], histogram);
}

/* Systematic sampling: a row is drawn if the running sum of the rates passes an integer. */
VECTORIZED static SampledRow *draw_rows(const uint8_t *bins, Py_ssize_t width, const float *logits, const uint8_t *labels, const float *weights,
                                        Py_ssize_t count, Py_ssize_t sample_size, uint32_t phase, float *restrict sizes, SampledRow *end) {
    for (Py_ssize_t i = 0; i < count; i++) sizes[i] = weights[i] * sqrtf(fabsf(compute_error(logits[i], labels[i])));
    const float unit = 1 << 30, scale = sample_size * unit / sum_values(sizes, count);
    FOR_BLOCKS(count) {
        int32_t rates[BLOCK_ROW_COUNT], indexes[BLOCK_ROW_COUNT], drawn_count = 0;
        for (Py_ssize_t i = 0; i < size; i++) rates[i] = select_min(scale * sizes[start + i], unit);
        for (Py_ssize_t i = 0; i < size; i++) {
            phase = phase % (1 << 30) + rates[i];
            indexes[drawn_count] = i, drawn_count += phase >> 30;
        }
        for (int i = 0; i < drawn_count; i++) {
            Py_ssize_t row = start + indexes[i];
            *end++ = (SampledRow){compute_derivatives(compute_error(logits[row], labels[row]), weights[row] * unit / rates[indexes[i]]), bins + row * width};
        }
    }
    return end;
}

static PyObject *grow_tree(PyObject *self, PyObject *args) {
    BUFFER(bins); BUFFER(logits); BUFFER(labels); BUFFER(weights); BUFFER(is_allowed); BUFFER(tree);
    Py_ssize_t sample_size;
    unsigned phase;
    double ridge;
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*nIdw*", &bins, &logits, &labels, &weights, &is_allowed, &sample_size, &phase, &ridge, &tree)) return NULL;
    const Py_ssize_t width = is_allowed.len / LEAF_COUNT, count = labels.len;
    REQUIRE(COUNT(logits, float) == count && COUNT(weights, float) == count && bins.len == count * width);
    REQUIRE(0 < width && width <= 256 && tree.len == sizeof(Tree) && sample_size > 0);
    Derivatives *histograms = malloc((DEPTH + 1) * width * BIN_COUNT * sizeof(Derivatives) + count * (sizeof(SampledRow) + sizeof(float))), total = {0};
    if (!histograms) return PyErr_NoMemory();
    SampledRow *rows = (SampledRow *)(histograms + (DEPTH + 1) * width * BIN_COUNT);
    Py_BEGIN_ALLOW_THREADS
    SampledRow *end = draw_rows(bins.buf, width, logits.buf, labels.buf, weights.buf, count, sample_size, phase, (float *)(rows + count), rows);
    fill_histogram(histograms, width, rows, end);
    for (int bin = 0; bin < BIN_COUNT; bin++) total += histograms[bin];
    grow_node(&(Growth){width, is_allowed.buf, ridge, tree.buf}, 1, rows, end, total, histograms);
    free(histograms);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

DEFINE_MODULE(_trees, METHOD(find_bins), METHOD(add_trees), METHOD(compute_loss), METHOD(add_derivatives), METHOD(grow_tree))
