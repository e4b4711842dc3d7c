# A retry on a snapshot starved behind row locks

| | |
|---|---|
| Found by | Repeating `test_transfers_in_any_row_order_see_consistent_balances_and_finish` on four overloaded cores: in 2 of 19 runs a transaction failed 30 times |
| Symptom | A transaction that cannot run a locking read, such as one that begins with a session function, got 40001 until the other clients had finished |
| Cause | Its retry reserved only leaves, and a row lock does not wait for those. So its commit waited for a locked row, whose holder's commit waited for the leaf. Since row locks became exclusive, the reservation loses such a deadlock, however old its owner is |
| Fix | From its third attempt on, a session records the rows that it requests. The next attempt reserves them together with the leaves, while it holds nothing and so cannot deadlock |
| Test | `ReservationRetryTest.RetryThatLosesToRowLocksReservesItsRowsAtBegin` |
| Effect | Among the 180 transactions of that test, the most failures of one were 10 to 34 in 6 runs, and are 4 or 5 in 10 runs. All failures together fell from about 450 to 285 |
| Cost | One empty list in the header of each program |
| Limit | A row that a statement without a locking clause writes by another condition than its primary key is not recorded |

Rejected: letting the older reservation win the deadlock would take locks from transactions that have done nothing wrong. Reserving every row of the leaves would wait for unrelated locks.
Reporting the rows of the conflicting statement names the rows that the transaction reads, but the deadlock is on those that it writes.
