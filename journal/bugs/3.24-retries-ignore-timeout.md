# 3.24: internal retries ignored statement_timeout

Found by the clients and transactions testers, both models.

- **Symptom.** With a timeout of 2 s, a one-round-trip transaction ran for 73 s and then got 40001.
- **Cause.** Each repeated step started a new timer.
- **Fix.** After a commit, preview or lookup that makes the round repeat, no timer of that round ends later than that program's did. Most such retries
  are gone too; see [4.5](4.5-forbidden-40001.md).
- **Not changed.** The transactions of a split group get new timers, because each must get the result that it would get alone. A group is cancelled after 200 ms.
- **Test.** `CancellationTest.InternalRetriesShareOneTimeout`.
- **Cost.** None.
- **Regression.** The protocol tester, a model, found that a preview's deadline then also ended later statements with another timeout. Such a round
  keeps no deadline, and continues on the snapshot without its reservation if the preview times out (`TimeoutOfPreviewDoesNotEndLaterStatementWithoutTimeout`, which fails with either part reverted).
