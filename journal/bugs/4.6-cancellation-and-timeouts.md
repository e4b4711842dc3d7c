# 4.6: an old cancel request, and the wrong timeout

Found by the clients tester, a model.

- **Symptom.** After a failed COPY or a Flush, a CancelRequest for the idle session ended its next statement. A deferred write got the `statement_timeout` that was set after it.
- **Cause.** Ignored COPY messages counted as the start of a request. The commit read the variables of its own moment.
- **Fix.** Ignored messages leave the session idle, and an answered Flush discards earlier cancel requests. Each gap records its timeout and whether notices are hidden.
  Statements with different timeouts first run on the snapshot.
- **Tests.** `CancellationTest`: `CancelRequestAfterFailedCopyOrFlushHasNoEffect`, `StatementsWithDifferentTimeoutsKeepTheirOwn`, and those whose names start with `Later`.
- **Cost.** A round with different timeouts runs twice.
