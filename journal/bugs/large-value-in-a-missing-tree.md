# A large value in a new table made the instance request a random page

**Found by** a tester, a model: `TRUNCATE t; INSERT INTO t VALUES (1, repeat('x', 3000))` hung for 5 to 10 s and got 57P03, in 3 of 3 fresh clusters and without a fault. Its script passed on 0.7.0.

**Cause.** A run that lacks an allocation page continues with `kMissingTree`, whose root and stamp are 0, to find its other missing pages. The catalog's stamp is 0 too, and its fixed pages need no type.
So the allocator took one of them for that tree's allocation page, and a part of a catalog row for a page number. The run was discarded, so nothing wrong was stored, but the applier repeated the read of that page without end.

**Fix.** `PageAllocator::open_state`, through which every allocation passes, has no state for a missing tree.

**Test.** `MissingTreeHasNoAllocationState` failed before the fix, and the tester's script passes. A process test that alternated the instances also passed without the fix, and was discarded.
