# The commit of a SKIP LOCKED claim called a function for an updated row

**Found by** a tester of [the earlier fix](skip-locked-commit-evaluates-new-rows.md), a model. A claim had `post_job(id)` in its select list and a join or a function in its filter.
Another session updated a job so that it passed the filter or sorted first, and the commit posted that job too.

**Cause.** A row was recorded once, before the first operator with an effect. That record admitted it to all later operators, and to those of other claims in the same function.
The same held inside one expression: `state = 'ready' AND post_job(id)` visits a row without calling the function.

**Fix.** Each such operator is an `EffectSite` with its own records. A record hashes the row, the statement, the operator, and the values that the operator's expressions with a volatile call read.
A repetition admits an unclaimed row only with an equal record. It always admits a claimed row, so a new index causes no conflict, and a new join partner still does.
A subquery or the function itself can decide about the write from data that no record covers. So the visits with a write are recorded too, and a write in another one is 40001: a row cannot be abandoned in the middle of an expression.

| Rejected | Why |
|---|---|
| Count the visits of each row | It would hide a new join partner of a claimed row from the verification |
| Hash the whole row | Each worker that marks its job as done would remove that job's notices from the other workers' repetitions, which is 40001 |

**Limit.** A record does not count writes. A skipped row for which the claim has written can get further writes if it has gained a join partner.

**Cost.** 8 more bytes in the program for each row and each such operator. A skipped row whose inputs have changed counts as deleted. Not timed.

**Tests.** `test_commit_calls_no_function_for_an_updated_row`, `test_claims_of_one_function_have_separate_rows`, `test_changed_subquery_that_enables_a_write_is_a_conflict`.
