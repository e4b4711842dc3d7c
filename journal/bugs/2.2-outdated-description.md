# 2.2: values under the wrong columns of a recreated table

Found by the transactions and SQL testers, both models.

- **Symptom.** After `FOR UPDATE`, a prepared `SELECT *` returned the new table's row under the old description, and read its format codes out of bounds.
- **Cause.** `plan_statements` replaced the shared cached plan after comparing only parameter types. `preview_on_rows` ran it without the writer's signature check.
- **Fix.** The one place that stores such a plan compares the whole signature, which also protects the encoding of COPY data. `get_format` checks its index.
  A preview returns no row for a statement whose error it verifies, because a planning error skips the check of its tree.
- **Test.** `IsolationTest.PreviewedRowIsNotReturnedUnderOutdatedDescription`. Its first version passed without the fix: the write before the SELECT
  must be prepared on the old table too, or no `kOutdatedPlan` replaces the plans.
- **Cost.** None.
