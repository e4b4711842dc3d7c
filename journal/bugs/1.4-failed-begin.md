# 1.4: a failed BEGIN let the following statements autocommit

Found by the clients tester, a model.

- **Symptom.** After two 40001 on a connection, a timeout ended its next `BEGIN`. pgJDBC in its simple modes had already sent the debit, which committed alone.
- **Cause.** `BEGIN` waited for the reservation of the conflicting leaves before it opened the block, so its error left the session idle.
- **Fix.** `BEGIN` never waits. The first statement of the block reserves the leaves, and its error fails the block.
- **Rejected.** Opening the block first and failing `BEGIN` inside it is atomic too, but a client that sees `BEGIN` fail has no reason to send `ROLLBACK`.
- **Test.** `AtomicityTest.TimeoutOfLeafReservationFailsTheBlock`.
- **Cost.** None. The leaves are reserved one round trip later, and still before the first read.
