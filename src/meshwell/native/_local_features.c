/* Card history, for local_features. _local_features.pyi describes each function,
 * and tests/local_features/twin.py states the history features in Python. */
#include "native.h"

enum { HOUR_S = 3600, DAY_S = 86400, WEEK_S = 7 * DAY_S, HISTORY_S = 30 * DAY_S, MAX_HISTORY_ROW_COUNT = 256 };
enum { FEATURE_COUNT = 14, MAX_MOVES_PER_ROW = 8 };

typedef struct __attribute__((packed)) { /* HISTORY_DTYPE */
    uint64_t key;
    double time_s;
    float amount;
    uint16_t merchant, tag;
} Row;

typedef struct { double count, merchant_count, amount_count, sum, square_sum, max; } Window;

INLINE void add_row(Window *window, double amount, int has_same_merchant) {
    window->count++, window->merchant_count += has_same_merchant, window->amount_count += amount > 0;
    window->sum += amount, window->square_sum += amount * amount, window->max = Py_MAX(window->max, amount);
}

static int compare_times(const void *first, const void *second) {
    const Row *a = first, *b = second;
    if (a->time_s != b->time_s) return (a->time_s > b->time_s) - (a->time_s < b->time_s);
    return a->key != b->key ? (a->key > b->key) - (a->key < b->key) : a->tag - b->tag;
}

/* The number of the sorted `days` that are below `day`. */
static Py_ssize_t count_days(const Py_buffer *days, double day) {
    const int64_t *first = days->buf, *end = first;
    for (Py_ssize_t count = COUNT(*days, int64_t); count > 0; count /= 2)
        if (end[count / 2] < day) end += count / 2 + 1, count--;
    return end - first;
}

/* An age omits each whole day that is not among `covered_days` and has no row of the card. */
VECTORIZED static void compute_row(const Row *row, const Row *first, const Row *end, const Py_buffer *covered_days, float *features) {
    Window day = {0}, usual = {0};
    double hour_count = 0, week_max = 0, gap_s = NAN, previous_amount = NAN;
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
        amount = amount > 0 ? amount : 0;
        if (age_s < DAY_S) add_row(&day, amount, other->merchant == row->merchant), hour_count += age_s < HOUR_S;
        else add_row(&usual, amount, other->merchant == row->merchant);
        if (age_s < WEEK_S) week_max = Py_MAX(week_max, amount);
    }
    double mean = usual.sum / usual.amount_count, day_mean = day.sum / day.amount_count;
    double deviation = sqrt(fmax(usual.square_sum / usual.amount_count - mean * mean, 0) + mean * mean / usual.amount_count);
    const float result[FEATURE_COUNT] = {
        day.count, usual.count, hour_count, gap_s, previous_amount,
        day_mean, mean, row->amount / mean, day_mean / mean, week_max ? week_max / mean : NAN,
        usual.max ? row->amount / usual.max : NAN, (row->amount - mean) / deviation, day.merchant_count, usual.merchant_count};
    memcpy(features, result, sizeof result);
}

/* A live feed arrives almost in order, so insertion comes first, for a bounded number of moves. */
static void sort_card(Row *rows, Py_ssize_t count) {
    for (Py_ssize_t i = 1, move_count = 0; i < count; i++) {
        Row row = rows[i], *slot = rows + i;
        for (; slot > rows && compare_times(slot - 1, &row) > 0; slot--) *slot = slot[-1], move_count++;
        *slot = row;
        if (move_count > MAX_MOVES_PER_ROW * count) return qsort(rows, count, sizeof(Row), compare_times);
    }
}

static PyObject *sort_cards(PyObject *self, PyObject *args) {
    BUFFER(history);
    uint64_t card_mask;
    if (!PyArg_ParseTuple(args, "w*K", &history, &card_mask)) return NULL;
    Row *rows = history.buf;
    PyThreadState *thread_state = COUNT(history, Row) > 32768 ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t start = 0, end = 1; end <= COUNT(history, Row); end++)
        if (end == COUNT(history, Row) || (rows[start].key ^ rows[end].key) & card_mask) sort_card(rows + start, end - start), start = end;
    if (thread_state) PyEval_RestoreThread(thread_state);
    Py_RETURN_NONE;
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

DEFINE_MODULE(_local_features, METHOD(sort_cards), METHOD(compute_history))
