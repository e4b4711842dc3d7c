# A site without another copy stayed damaged after it lost writes of both slot tables

**Found by** a model, by reading.

**Cause.** Only a copy of all segments from another site, or a seed, ended `kLostSegments`. So the site could never be the source of a backup or a seed again, even after the affected rows were deleted.

**Fix.** The state also ends when an active release permits the deletion of every lost segment. Such a segment is then the same as a deleted one: no hold needs it, and `deletion_scn` is stored first.

**Test.** `EndsWithoutAnotherSiteOnceNoRowReferencesTheLostValues`.

**Not covered.** Counters beyond `max_counter_leaf_count`, because each release then calls the other windows referenced.
