# A sliding sum took quadratic time

**Found by** a model's independent test of 0.7.0: a remaining balance over 60,000 rows did not end in 20 s.

**Cause.** The accumulator started again whenever the first row of the frame changed.

**Fix.** `count`, and the sums, averages and variances of integers and numerics, remove the rows that leave. As in PostgreSQL, they start again when the last value
with the greatest scale leaves, or if an argument is volatile. Other aggregates, and frames with `EXCLUDE`, still take time proportional to the frame for each row.

**Test.** `tests/sql/scripts/sliding_windows.sql`.
