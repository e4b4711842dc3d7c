# A site served an outdated page after `verify` had recorded it

**Found by** the upgrade tester, a model. The primary acknowledged an UPDATE on that page, which overwrote an acknowledged commit and stopped both standbys.

**Cause.** `verify` itself loads the page into the applier's cache, and told only storage.

**Fix.** It then sends `DiscardCachedPages`. Storage issues a new applier token and membership identifier, which empty the caches of the applier and the writers, and a counter in the view empties those of the readers.

**Test.** `test_no_cache_serves_an_outdated_page_that_verify_has_found`.

**Cost.** That site pauses as for a change of its applier, and its open snapshots may end. The instances learn of it just after `verify` has its response.
