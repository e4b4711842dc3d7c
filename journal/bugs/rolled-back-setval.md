# A rollback undid `setval`

Found by the tester of functions, a model. After `BEGIN; SELECT setval('s', 100); ROLLBACK`, `nextval` returned 1, and so values that the application had set aside.

**Cause.** `setval` is a schema change that starts a new numbering, and a rollback discards that.

| Option | Why not |
|---|---|
| 0A000 inside a block | Breaks `pg_restore --single-transaction` and most migrations |
| Commit the new numbering at once | A statement can run again after a conflict, and would then move the sequence back behind values that others have used |
| Commit it at the rollback | After 40001, `setval('s', max(id))` would apply an outdated maximum, and repeat keys |
| Skip the old numbering forward at once | Until the commit, both numberings would hand out the same values |

**Fix.** After the rollback, the session skips the surviving numbering forward to the value, in a commit like a reservation. That can only leave a gap. A rolled-back move backwards stays undone, which is a gap too.

**Test.** `tests/sql/scripts/sequence_effects.sql`.
