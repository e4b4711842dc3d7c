# A forced promotion did not say which commits it kept

**Found by** a model that compared `docs/guarantees.md` with the list of promises. [An earlier fix](forced-cut-of-replaced-standby.md) had widened the exception.

**Symptom.** Any site that had been the primary or the synchronous standby in the epoch kept its whole durable vector, and `history` said only that later commits "may be lost".

## No single SCN exists in one case

Thread 2 is late to b. It holds Y with SCN 95. Thread 1 commits X with SCN 100, which does not depend on Y; b flushes X, and the client gets its acknowledgement. The mode then degrades, or c
becomes the synchronous standby, so Y is acknowledged too. Every site but b is destroyed. A cut at 100 or above must keep Y, of which no copy exists. A cut below 100 drops X, which was protected and which b holds.

| Way to avoid that state | Why it is not available |
|---|---|
| Acknowledge X only when b has all threads up to 100 | One late thread would stall all commits, which the design brief forbids |
| Change the term only when b's watermark has passed X | Maximum availability degrades exactly because b does not get there |
| Never acknowledge Y | Later commits on the primary build on its pages, and reads there show it |
| Cut below 95 and commit X again in the new epoch | The same rows are kept and lost, and the SCN that X's client knows would be reported as lost |

So either a protected commit is dropped or the loss is no tail. Keeping X loses less.

## Fix

- A replaced standby that has passed the barrier of a later term holds all its protected commits below its watermark. It is cut there, and the report is exact.
- A cut whose threads end at one SCN is reported as exact, whatever role the site had.
- Otherwise `history` also gives the SCN after which nothing is kept, and the site writes the kept commits between the two SCNs to `kept-SITE-epoch-N.jsonl`, together with its export of the void ones.

What remains inexact in the text is a site for which commits waited, with threads of different lengths, before any later barrier; and a promotion that drops a branch of a fork. The file decides each commit of the first case.
In the second, the dropped branch has its own SCN range and its own export.

**Tests.** `test_report_lists_the_protected_commit_that_follows_a_lost_one` builds the case above on real processes. `LosesExactlyATailAfterTheBarrierOfALaterTerm` and `LosesExactlyATailIfItsStreamsEndAtOneScn` cover the rest.
The simulator now also fails if a commit above the upper SCN exists.

**Cost.** A standby that was replaced long ago drops the unprotected commits above its watermark, like any asynchronous one; it exports them. The second file holds whole transactions. No format changes.

**Regression.** An epoch that a later promotion had abandoned named a file that no site writes. The takeover tester, a model, found it; `AbandonedEpochNamesNoKeptFile`.

**Rejected.** Reading the redo above the watermark before the cut would show when it has only heartbeats, but after a late thread it can be gigabytes, and the outage would last that long. The file is then empty.
A list of SCNs in the configuration record has no bound.
