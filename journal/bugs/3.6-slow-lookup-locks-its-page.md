# Bug 3.6: a read-only user's slow lookup locked its page

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | No update of the page committed until the SELECT ended |
| Cause | A short read that exceeded the work limit became a sliced run, which locks what it reads |
| Fix | A short read never runs in slices. It is refused, and its session uses a snapshot. A plan above 64 KiB uses a snapshot from the start |
| Tests | `ShortReadTest.ReadAboveTheWorkLimitIsRefusedInsteadOfSliced` |
| Cost | A lookup in a table with several hundred columns or checks waits for the commit point on a busy primary |

The simulator sent every second audit, which is a scan, as a short read, and its final audit was then refused for ever. It now repeats such an audit as an ordinary program.
