# The commit of a SKIP LOCKED claim evaluated rows that the claim had not seen

**Found by** the tester of clients, a model. `SELECT id, post_job(id) ... FOR UPDATE SKIP LOCKED` returned one job, and its commit also posted a job that a producer had added since, which the next claim posted again.
In the same way a new row with a malformed payload or a notice gave the worker 40001, and so did the deletion of a skipped row beside `gen_random_uuid()` or `nextval`.

**Cause.** The decisions listed only the claimed rows. A repetition evaluated the filter and the select list for every current row, and dropped the unclaimed ones afterwards. [An earlier fix](skip-locked-hid-errors.md) had widened that to every query with a call.

**Fix.** A repetition omits unclaimed rows in the scan, also in joins, subqueries and partitions. Below the first expression with an effect, the deciding run records the rows that arrive, and a repetition admits exactly those.
A select list whose only effects are random and sequence values is evaluated after the lock.

| Rejected | Why |
|---|---|
| Evaluate nothing for an unclaimed row in any run | A writing filter must run for the rows that it rejects, and PostgreSQL reports the error of a locked row |
| Record every scanned row | A statement with a writing function reads its whole table first, so a claim of one row would carry the whole queue |

**Open.** A row that was evaluated and skipped, and that another worker deletes, cannot be evaluated again. Its notice or its use of the random stream then differs, which is 40001.

**Cost.** 8 bytes in the program for each row that reaches such an expression, and one branch per run of an operator. Not timed. A commit now loads fewer rows.

**Test.** `tests/sql/test_skip_locked.py`.
