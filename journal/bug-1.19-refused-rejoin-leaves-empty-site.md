# A refused `rejoin` left an intact site empty

**Found by** the operations tester, a model: after a long outage both rejoins were refused, and neither site could be promoted again. The dry run had passed.

**Cause.** The role changed before the checks that need the scan of the dropped redo.

**Fix.** `plan_rewind` makes every check and changes nothing, and the dry run calls it too. A closed site's redo and checkpoint are final, so the plan stays valid.

**Test.** `test_refused_rejoin_leaves_a_site_that_can_be_promoted`.

**Cost.** None.

A rewind still works in place, so a site is unusable from the change of role, one round trip before the first page write, until it has caught up. Restoring the role after a failure
in that round trip was written and removed: a concurrent command may have written pages under the same revision.
`test_rejoin_that_wrote_no_page_leaves_a_site_that_can_be_promoted` shows this open case, and is expected to fail.
