# A range and a key FOR UPDATE did not wait for each other

| | |
|---|---|
| Found by | Reading; the clients tester, a model, confirmed it |
| Symptom | Both got the same row at once, and one COMMIT got 40001 |
| Cause | A scan reserved only leaves, and a lookup only its row |
| Fix | A scan also waits for the claimed rows of its leaves, and a lookup for a reserved leaf. Neither keeps the key for which it has only waited |
| Test | `ReservationTest.RangeAndKeyReadsWaitForEachOther` |
| Cost | While any reservation exists, a locking scan hashes the keys of its leaves. Both also wait for a row that shares a leaf with the range |

Keeping the granted leaf was rejected: every later lookup on that leaf would have queued for it, and kept it in turn.

**Regression.** The commit tester, a model, found that a waiting range deadlocked with transfers on other rows of its leaf, of which 3% got 40001. A transaction that has
rows now waits only for a claimed leaf, and a deadlock first revokes grants that nobody has claimed. `WaitingRangeTakesNoRowFromTheHoldersOnItsLeaf` shows it.

A [second regression](disjoint-reservations.md) was a deadlock on rows outside the range.
