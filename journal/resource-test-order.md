# The test of resources depended on earlier tests

Found in a full run of the project's tests, in which `test_resources.py` failed once. That run's output was not kept, and the failure did not recur.

**What varies.** The first guess was the size of the ledger's records. But file sizes and bytes read were identical in every run, with any hash seed.
Memory was not. The test compares later periods with the first, and allows 1.10 times as much.

| Run | First period, kB | Ratio |
| --- | --- | --- |
| Alone | 650 | 1.078 |
| A second time in that process | 590 | 1.086 |
| After 826 other tests | 600 | 1.087 |

Caches that are filled once per process count toward the first period only if no earlier test has filled them. `tracemalloc` also counts what other threads
allocate in the product's code, and any interpreter table that happens to grow there. The margin was 8 kB.

**Fix.** A new process measures, after one period of warm-up. That is the stricter of the cases above. With two hash seeds, the ratio was 1.0869 and 1.0871. No limit changed.
