# Open: a long schema change stops all writes of the other instances

**Found by** a model that tested overload.

**Symptom.** Payments on unrelated tables waited for up to 12 s, for example beside 1,000 `CREATE ROLE ... PASSWORD` in one transaction.

**Cause.** The first change of the catalog writes the guard pages of all streams, so the sliced run holds the page that every transaction of each other instance reads.

**Failed attempt.** 8440e3ab wrote the guards of the other streams as a deferred action, at the end of the run. Another model then showed that this can lengthen the stall.
A schema change of 2 s ran on a.1, and an unrelated write of 20 s started on a.3 and locked its guard. The schema change then held the guard of a.2, and all its own pages,
while it waited for that of a.3. Payments on a.2 waited 18.5 s instead of 2.0 s.

That part is undone. The old stall is bounded by the transaction that changes the schema, which its author can keep short. The new one depended on any other transaction.

**Options that were not built.**

| Option | Obstacle |
|---|---|
| An older run aborts a younger one that holds a guard, even if that one waits for no page | It does not help if the unrelated run is the older one |
| The run takes all guards at once, and releases them while one is missing | Sliced runs on two other instances could starve it, and it still holds its own pages |

**Tests.** `LongSchemaChangeDelaysNoOtherTableOnAnotherWriter` is a strict expected failure. `LongSchemaChangeHoldsNoGuardBehindALaterSlicedRun` fails with the deferred action.
