# A CSV request for scores dropped a row

**Found by** an independent tester of the clients, as a lead from the code.

**Symptom.** A row whose cells were all empty, or that looked like a total, got no probability, so each later
row got the next one's.

**Cause.** Scoring shared ingestion's rule that such lines are not data. There the order of rows does not matter.

**Fix.** In a request for scores, every line with all its delimiters is a row, unless it repeats the header.

**Test.** `test_every_csv_row_gets_a_score`.
