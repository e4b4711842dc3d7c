# An idle database relocated small values without end

**Found by** the storage tester, a model, with values of 256 bytes.

**Cause.** The copies of small values share their segments with so much padding that they were sparse enough to be selected again.

**Fix.** The collector measures the density of each range that received copies, and selects its segments only once they are a fifth sparser.

**Tests.** `SelectsCopiesOnlyAfterTheyHaveBecomeSparser`. It fails with the fix reverted.

**Cost.** The measurements are in memory, so a new applier may relocate such segments once more.
