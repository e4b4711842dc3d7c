# Row locks ran on the applier's instance after a restart

**Found by** a model, by reading, while it [moved busy groups off that instance](../decisions/applier-placement.md).

**Cause.** The lowest instance kept the row locks, and the first one that joins storage becomes the applier. So a restart of storage, or of the other instance in a site of two, gave both roles to one instance, whose writer has a fifth of the cache.

**Fix.** `list_available_instances` puts a lowest instance that is the applier last. The applier of a primary changes only with the membership, which releases all locks anyway. The coordinator of role changes is still the lowest member.

**Rejected.** Moving the applier when a higher instance joins. It pauses commits and ends the site's young snapshots.

**Test.** `LockingReadsAvoidALowestInstanceThatIsTheApplier` fails without it.
