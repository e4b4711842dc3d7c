# `seed` erased its target although the primary was damaged

**Found by** the operations and storage testers, both models: the seed erased the last intact copy of a page and then failed. A damaged page of a dropped table failed every seed.

**Cause.** The target was erased before the first page was read, and any invalid page ended the copy.

**Fix.** The primary reads all its pages and the redo after its checkpoint before the first change, also in a dry run. A seed, rewind or backup leaves out a damaged page if
no tree uses it and the redo that the copy applies does not change it. Storage deletes such a page too, but that waits for all other sites, so it does not help while one is lost.

**Test.** `test_seed_keeps_its_target_until_the_damaged_page_is_unused`.

**Cost.** The primary reads its pages twice. If two sites have different damaged pages, the operator must copy the rows with SQL.
