# A dead reader kept a promoted site from freeing space

| | |
|---|---|
| Found by | The history tester, a model, as a regression of [an earlier fix](unregistered-snapshot.md) |
| Symptom | A standby's instance died during a read. After a promotion, DROP TABLE freed nothing there; by the code, for 4 hours |
| Cause | The applier limited a registration to 10 s only if the site was the primary when the connection closed |
| Fix | It records the disconnection, and limits such registrations whenever the site is the primary |
| Test | `PromotionEndsOnlyTheRegistrationOfADeadReader` |
| Cost | An instance that has lost its storage before a promotion keeps its snapshots only if it returns within 10 s of it |

Limiting all registrations at a promotion was rejected, because a paused instance must keep its snapshots across it. So an instance that fails without closing its connection still holds space until it returns, for at most 4 hours.

A closed connection does not prove that the reader is dead, so [a later fix](paused-readers.md) probes it instead.
