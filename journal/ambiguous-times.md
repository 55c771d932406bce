# Times that were read wrongly without a message

Independent testers of the importer found the first four. The last was a
[known limit](time-spellings.md). `tests/importer/test_ambiguous_times.py` has tests for each, which
fail without the fix. Every new check only refuses a file, so no row changes how another is read.

## A load time replaced the transaction's time

With `Transaction Date`, `Transaction Time` and a warehouse's `Timestamp`, every row got the time of
the nightly load. The first alias in a list won, and the list put every timestamp before every date.

Now a name that says "transaction" is preferred. Where the names leave a choice, all candidates are
read, and the file is refused with their names and values unless they agree to the minute, or a date
is the day of a time. The report time had the same mistake: `Report Date` hid `Dispute Date`.
Refusing every file with two candidates would be simpler, but `Date` beside `Timestamp` is common.

An existing test expected `Timestamp` to win over a `Date` of the previous day. That is this bug, so
it now expects the refusal.

## A local date replaced the date of a UTC time

`transaction_date` 2026-03-01 with `transaction_time` 2026-03-02T01:15:00Z was read a day early. The
join always dropped the time column's date, for the sake of placeholders such as 1899-12-30. Now it
drops only a date before September 2001. A whole time stands, if the date column agrees with it.

## A time column was dropped

Parquet stores a local midnight as 06:00 UTC. That did not look like a date alone, so the time column
was ignored, and every row got hour 0. Now an instant that starts a day in `--time-zone` is a date.
Any other time in the date column must agree with the time column.

## Two-digit years ignored `--date-order`

`26-Dec-15` was read as 2015 under `ymd`, because the formats with a month's name were outside the
table of orders. They are in it now. Without the option, the day is first, as Oracle and Excel write
it, but a file whose dates are more recent with the year first is refused.

`31526`, which is MMDDYY without its leading zero, was read as a spreadsheet's day in 1986, beside a
time column even under `--time-digits MMDDYY`. A column that fits both now needs that option. This
also affects some day numbers from before May 2018, which need `--time-digits days`.

## A few date stamps passed for Unix time

With under 32 distinct values, `1801270915` (18 January 2027) was read as Unix time if that was within
a year of the present. Now it is refused if the stamp's reading is within a year too. One case remains:
if all values, as Unix time, are within two days of the present, they are read so. A live feed in Unix
time writes the same bytes, and would be refused at random.

## Three regressions of the new preference

A second independent tester found them, each in a file with `timestamp` beside `transaction_time`.

- Without `--time-zone`, the preferred local time was unreadable and dropped, so all rows were fenced.
  Now a column of instants replaces it, if the two differ by a UTC offset. Otherwise the file is refused.
- A timestamp of digits alone was taken for a date, which made every row invalid.
- A timestamp at midnight UTC was taken for a date, and joined with the local time of day.

Neither ten digits, nor a time in a column that is named as a timestamp, is a date now.
