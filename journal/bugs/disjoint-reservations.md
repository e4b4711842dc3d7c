# Transactions that locked disjoint rows deadlocked

| | |
|---|---|
| Found by | A tester, a model, as a regression of [an earlier fix](range-and-key-reservations.md) |
| Symptom | Two transactions each lock a key and then a range, on disjoint rows of one leaf. The younger one loses its row to a waiting writer and gets 40001 |
| Cause | Each scan waited for all claimed rows of its leaf, and so for the other's key |
| Fix | A transaction that has a claim waits only for the rows that its cursor visits, also on a leaf that it holds. One without a claim loses nothing in a deadlock, and still waits for the whole leaf |
| Test | `KeyAndThenRangeReservationsOfDisjointRowsDoNotConflict`. It replaces a process test that depended on sleeps and tolerated 5 conflicts |
| Cost | One virtual call for each row that a preview scans. The holder of a row outside the range now waits at its COMMIT for the holder of the leaf, as in 0.5.0. If that one then asks for the row, they deadlock |

A row and its leaf can thus have different holders. That exposed a gap: `id IN (own, other)` read the leaf only for its first row, so the second did not wait for the leaf.
`KeyListThatStartsWithAnOwnRowWaitsForAReservedRange` covers it.

Rejected: letting the holder of a row commit without waiting for the leaf would defeat the leaves that a retry reserves against starvation.
