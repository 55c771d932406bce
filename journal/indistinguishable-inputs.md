# Wrong inputs that have the bytes of right ones

These remain open. Each has two runs with equal input, of which one must be accepted
and the other refused. `tests/importer/test_open_bugs.py` shows all four, as expected failures.

| Accepted wrongly | The valid run with the same bytes | The only refusal that covers it |
| --- | --- | --- |
| Fraud reports without `reported_at`, sent as `kind=transactions` | Those transactions, sent for the first time or again | Every transaction |
| An unjoined dispute file in miles, whose ids have expired | Frauds that are 1.6 times closer to home, in kilometers | Every unjoined report over 7 days after its transaction, which is most of them |
| A few rows without ids that repeat another file's | Equal purchases, such as transit fares | Every file with a row like an earlier one |
| Rows that an unquoted separator has shifted, from the first two on, with an empty last column | Rows that all end with a separator, as some banks' exports do | That documented layout |

A shifted row passes only if each value is also valid in its new column, which a country or a list of
codes usually prevents. Known ids, or `--transactions`, catch the other unit.

An independent reviewer accepted the first argument, and the third for a few rows. The second and fourth have a safe answer:
refusing such files until an option declares them. That would refuse documented, valid files, so they are open by choice.
