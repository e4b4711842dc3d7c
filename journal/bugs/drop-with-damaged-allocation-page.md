# DROP TABLE failed on a damaged allocation page

**Found by** a tester, a model, on a cluster of one site. DROP TABLE got XX001, so the manual's advice to drop a damaged table failed, and only a restore removed the damage. DROP INDEX and TRUNCATE share that code.

**Cause.** `release_extents` reads the allocation pages and their trunks, because only they list the extents of the tree. A failed load ended every transaction that waited for the page.

**Fix.** The drop declares those pages optional. A writer that finds one damaged runs the transaction again, which formats the page and frees the extents that it can still list. A session's snapshot never fetches them for a drop, because its changes are not stored.

**Tests.** `test_drop_table_succeeds_with_a_damaged_allocation_page`, `DamagedDropTest` and `DropLeaksOnlyTheExtentsInADamagedTrunk`.

**Cost.** The extents that the damaged page listed stay allocated for ever, except for that of the root. That also happens if a standby has the page intact; a switchover before the drop avoids it.
Further damage in a leaked extent still counts as damage to a used page.
