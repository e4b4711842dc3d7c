# MERGE committed the values of neighbouring registers

**Found by** a model's independent test of 0.7.0. A subquery of a `WHEN` clause contained `indexed_column IN (subquery)`. The `MERGE` succeeded, but each later
value came from the next register: another column's value, a value of another session's statement, or freed memory.

**Cause.** The projection wrote consecutive registers, but each value's register was allocated after its subqueries were planned, and a semijoin allocates registers too.
Nothing between the plan and the page knew whether a value was an integer or bytes.

**Fix.** `plan_write_input` serves `UPDATE`, `DELETE` and `MERGE`, and gets one range of registers. Two defences limit the next such mistake:
a `Value` knows whether it is an integer, and the row codec checks that, the range and any fixed size for each column (XX000); and a plan with joins or subqueries starts with NULL registers.
The check cannot tell two columns of one representation apart.

**Cost.** A few comparisons per encoded column.

**Tests.** `tests/sql/scripts/merge_subqueries.sql` and `RowCodecTest.ValueOfAnotherTypeFailsTheStatement`.
