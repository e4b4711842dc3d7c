# A failed Bind overwrote the parameters of the unnamed portal

Found by the transaction tester, a model, by reading.

- **Symptom.** In a read-only transaction: Bind, `SAVEPOINT`, a Bind with an invalid parameter, `ROLLBACK TO`. The first portal then got 42P02, because its parameters were gone.
- **Cause.** Bind cleared the parameter buffer before the conversion, but replaced the portal after it.
- **Fix.** Inside a savepoint, Bind first closes the previous unnamed portal.
- **Test.** `FailedBindClosesThePreviousUnnamedPortal`.
- **Cost.** None outside savepoints.
