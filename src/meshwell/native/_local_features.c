/* Card history and boosted trees, for local_features. _local_features.pyi describes each function,
 * and tests/local_features/twin.py states the history features in Python. */
#include "native.h"

enum { HOUR_S = 3600, DAY_S = 86400, WEEK_S = 7 * DAY_S, HISTORY_S = 30 * DAY_S, MAX_HISTORY_ROW_COUNT = 256 };
enum { FEATURE_COUNT = 14, BIN_COUNT = 64 };

typedef struct __attribute__((packed)) { /* HISTORY_DTYPE */
    uint64_t key;
    double time_s;
    float amount;
    uint16_t merchant, tag;
} Row;

typedef struct { double count, merchant_count, amount_count, sum, square_sum, max; } Window;

/* The number of the sorted `days` that are below `day`. */
static Py_ssize_t count_days(const Py_buffer *days, double day) {
    const int64_t *first = days->buf, *end = first;
    for (Py_ssize_t count = COUNT(*days, int64_t); count > 0; count /= 2)
        if (end[count / 2] < day) end += count / 2 + 1, count--;
    return end - first;
}

/* An age omits each whole day that is not among `covered_days` and has no row of the card. */
static void compute_row(const Row *row, const Row *first, const Row *end, const Py_buffer *covered_days, float *features) {
    Window day = {0}, usual = {0};
    double hour_count = 0, week_max = NAN, gap_s = NAN, previous_amount = NAN;
    double later_day = floor(row->time_s / DAY_S), omitted_day_count = 0;
    while (end > first) {
        const Row *other = --end;
        if (other->key == row->key && other->tag == row->tag) continue;
        if (other->time_s < later_day * DAY_S) {
            double next_day = floor(other->time_s / DAY_S) + 1;
            if (next_day < later_day)
                omitted_day_count += later_day - next_day - (count_days(covered_days, later_day) - count_days(covered_days, next_day));
            later_day = next_day - 1;
        }
        double age_s = row->time_s - other->time_s - omitted_day_count * DAY_S, amount = other->amount;
        if (age_s >= HISTORY_S) break;
        if (isnan(gap_s)) gap_s = age_s, previous_amount = amount;
        Window *window = age_s < DAY_S ? &day : &usual;
        window->count++, window->merchant_count += other->merchant == row->merchant, hour_count += age_s < HOUR_S;
        if (!(amount > 0)) continue;
        window->amount_count++, window->sum += amount, window->square_sum += amount * amount;
        window->max = fmax(window->max, amount), week_max = age_s < WEEK_S ? fmax(week_max, amount) : week_max;
    }
    double mean = usual.sum / usual.amount_count, day_mean = day.sum / day.amount_count;
    double deviation = sqrt(fmax(usual.square_sum / usual.amount_count - mean * mean, 0) + mean * mean / usual.amount_count);
    const float result[FEATURE_COUNT] = {
        day.count, usual.count, hour_count, gap_s, previous_amount,
        day_mean, mean, row->amount / mean, day_mean / mean, week_max / mean,
        usual.max ? row->amount / usual.max : NAN, (row->amount - mean) / deviation, day.merchant_count, usual.merchant_count};
    memcpy(features, result, sizeof result);
}

static PyObject *compute_history(PyObject *self, PyObject *args) {
    BUFFER(queries); BUFFER(history); BUFFER(covered_days); BUFFER(features);
    uint64_t card_mask;
    Py_ssize_t max_later_count;
    if (!PyArg_ParseTuple(args, "y*y*y*Knw*", &queries, &history, &covered_days, &card_mask, &max_later_count, &features)) return NULL;
    REQUIRE(COUNT(features, float) == FEATURE_COUNT * COUNT(queries, Row) && max_later_count >= 0);
    const Row *rows = history.buf;
    PyThreadState *thread_state = COUNT(queries, Row) > 1024 ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t i = 0; i < COUNT(queries, Row); i++) {
        const Row *query = (const Row *)queries.buf + i, *end = rows, *first;
        uint64_t card = query->key & card_mask;
        for (Py_ssize_t count = COUNT(history, Row); count > 0; count /= 2) {
            uint64_t other_card = end[count / 2].key & card_mask;
            if (other_card < card || (other_card == card && end[count / 2].time_s < query->time_s)) end += count / 2 + 1, count--;
        }
        if (COUNT(history, Row) - (end - rows) > max_later_count && (end[max_later_count].key & card_mask) == card) continue;
        for (first = end; first > rows && end - first < MAX_HISTORY_ROW_COUNT && (first[-1].key & card_mask) == card;) first--;
        compute_row(query, first, end, &covered_days, (float *)features.buf + FEATURE_COUNT * i);
    }
    if (thread_state) PyEval_RestoreThread(thread_state);
    Py_RETURN_NONE;
}

static PyObject *add_histograms(PyObject *self, PyObject *args) {
    BUFFER(bins); BUFFER(nodes); BUFFER(derivatives); BUFFER(sums);
    if (!PyArg_ParseTuple(args, "y*y*y*w*", &bins, &nodes, &derivatives, &sums)) return NULL;
    REQUIRE(nodes.len > 0 && bins.len >= nodes.len && COUNT(derivatives, double) == 2 * nodes.len);
    Py_ssize_t width = bins.len / nodes.len, node_count = COUNT(sums, double) / (2 * BIN_COUNT * width);
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t row = 0; row < nodes.len; row++) {
        Py_ssize_t node = ((uint8_t *)nodes.buf)[row];
        double first = ((double *)derivatives.buf)[2 * row], second = ((double *)derivatives.buf)[2 * row + 1];
        for (Py_ssize_t i = 0; node < node_count && i < width; i++) {
            double *sum = (double *)sums.buf + 2 * ((node * width + i) * BIN_COUNT + ((uint8_t *)bins.buf)[row * width + i] % BIN_COUNT);
            sum[0] += first, sum[1] += second;
        }
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

enum { DEPTH = 5, LEAF_COUNT = 1 << DEPTH };
typedef struct { /* TREE_DTYPE. Node 1 is the root, and node n has the children 2n and 2n + 1. */
    uint8_t features[LEAF_COUNT], thresholds[LEAF_COUNT];
    float leaves[LEAF_COUNT];
} Tree;

static PyObject *add_trees(PyObject *self, PyObject *args) {
    BUFFER(bins); BUFFER(buffer); BUFFER(logits);
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*ny*w*", &bins, &width, &buffer, &logits)) return NULL;
    const Tree *trees = buffer.buf, *end = trees + COUNT(buffer, Tree);
    REQUIRE(bins.len == width * COUNT(logits, double));
    for (const Tree *tree = trees; tree < end; tree++)
        for (int node = 0; node < LEAF_COUNT; node++) REQUIRE(tree->features[node] < width);
    PyThreadState *thread_state = COUNT(logits, double) > 1024 ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t row = 0; row < COUNT(logits, double); row++)
        for (const Tree *tree = trees; tree < end; tree++) {
            int node = 1;
            for (int level = 0; level < DEPTH; level++)
                node = 2 * node + (((uint8_t *)bins.buf)[row * width + tree->features[node]] > tree->thresholds[node]);
            ((double *)logits.buf)[row] += tree->leaves[node - LEAF_COUNT];
        }
    if (thread_state) PyEval_RestoreThread(thread_state);
    Py_RETURN_NONE;
}

DEFINE_MODULE(_local_features, METHOD(compute_history), METHOD(add_histograms), METHOD(add_trees))
