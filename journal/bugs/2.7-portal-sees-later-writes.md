# 2.7: a portal saw writes made after its Bind

Found by the clients tester, a model.

- **Symptom.** An asyncpg cursor that was opened before an UPDATE and fetched after it returned the updated rows.
- **Cause.** Bind stored only the parameters, and the statement started at the first Execute.
- **Fix.** Before a write, every bound SELECT portal is started and takes its index in the statement log. An error of that execution answers its first Execute.
  A portal that is still unstarted at Sync or Flush pins the snapshot.
- **Tests.** `IsolationTest.PortalDoesNotSeeOwnWritesAfterItsBind`, `PortalDoesNotSeeCommitsAfterItsBind` and `ErrorOfBoundPortalAnswersItsExecute`.
- **Cost.** Such a portal counts as one with a fetch size: it prevents previews, and between two writes its result is buffered, up to 64 MiB.
- **Not changed.** A prepared statement whose columns have changed gets 0A000 at Execute instead of Bind. PostgreSQL hides the writes of a suspended
  `UPDATE ... RETURNING` from the next statement unless a Parse intervenes ([sessions](../decisions/sessions.md)). Copying that would make a transaction miss its own
  writes and silently skip an update, so `WritesOfSuspendedUpdateAreVisible` asserts the opposite, and docs/sql.md lists the difference.
- **Regression.** The protocol tester, a model, found that pinning at Sync used the expired timer of the previous statement. It now starts its own.
  `CancellationTest.SyncAfterBindDoesNotUseAnExpiredTimer` fails without the timers of Bind and Sync.

## Why the suspended UPDATE keeps its difference

One pipeline sent `SET v = v + 1 RETURNING v` with a row limit of 1, a prepared `SET v = v + 10 WHERE id = 1`, and Sync. PostgreSQL 15 answered the second with
`UPDATE 0` and committed 1. With a Parse or a Sync between them it committed 11. No serial execution gives `UPDATE 0` for a row that exists, so equal results and
"a transaction sees its own writes" cannot both hold. RedoGuard keeps the second, because the first loses an update.
