# `status` hid a backup's gap while a site needed a seed

**Found by** the backup tester, a model.

**Cause.** The report checked only where a site's redo starts. That of a site which needs a seed starts early enough, but never grows.

**Fix.** A site counts only if its redo reaches the primary's, directly or through another site.

**Test.** `SiteThatNeedsASeedHidesNoGap`.

**Cost.** None.
