# Bug 5.1: two losses of commits in the work for 0.5.0

The simulator found both, and that work had fixed both. Their tests pass; they were not run again without the fixes.

| Seed | Cause and fix | Tests |
|---|---|---|
| 62401959 | [A forced cut dropped commits that its target held](../decisions/forced-cuts.md) | `ForcedCutTest.*` |
| 85200490 | [A leaf of a part did not depend on the final record](../decisions/record-parts.md#a-lost-commit) | `PrimaryWriterTest.LeafOfAPartDependsOnTheFinalRecord` |
