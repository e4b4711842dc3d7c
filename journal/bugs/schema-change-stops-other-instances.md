# A long schema change stopped all transactions of the other instances

**Found by** a model that tested overload.

**Symptom.** Payments on unrelated tables waited for up to 12 s, for example beside 1,000 `CREATE ROLE ... PASSWORD` in one transaction.

**Cause.** The first change of the catalog wrote the guard pages of all streams, so the sliced run held the page that every transaction of each other instance reads.

**Fix.** It writes the guards of the other streams as a deferred action. The commit still changes all guards at once. A transaction of another instance that commits earlier is serialized
before the schema change and waits for the pages that it has locked, as one of the same instance always was.

**Test.** `LongSchemaChangeDelaysNoOtherTableOnAnotherWriter`.

**Still open.** The run locks the catalog leaves that it changes. A transaction that must plan a statement on another instance, or reserve sequence values, can wait for those.
Programs with row locks on the same instance wait for its guard, which keeps them from starving the schema change.
