# `verify` passed with damaged stored pages

**Found by** the storage and operations testers, both models.

**Cause.** Its digests came from the applier, which reads a data file only for a page that it has not cached.

**Fix.** Storage also reads each compared page, and returns its SCN. A page is damaged if it is invalid, or lacks a change from before the checkpoint. Each site also verifies the redo after its checkpoint.

**Test.** `test_verify_finds_damage_of_a_cached_page` and `NamesAStoredPageThatIsOlderThanTheCachedOne`.

**Cost.** A page that is not cached is read twice.
