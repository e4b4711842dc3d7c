# A rewind repeated pg_cancel_backend

Found by the transaction tester, a model, by reading.

- **Symptom.** One call sent its signal again, which could cancel a later statement of the target.
- **Cause.** A conflict, or an error after discarded rows, rewinds a whole transaction that has run on a snapshot.
- **Fix.** `DeliveredSignals` counts a round's deliveries per target and signal. After a rewind, that many calls return true without sending.
- **Test.** `test_rewind_does_not_repeat_a_signal`.
- **Cost.** One map entry per signalled session until the round ends. A repetition that selects other targets still signals those.
