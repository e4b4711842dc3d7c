# A refused `rejoin` left an intact site empty

**Found by** the operations tester, a model: after a long outage both rejoins were refused, and neither site could be promoted again. The dry run had passed.

**Cause.** The role changed before the checks that need the scan of the dropped redo.

**Fix.** `plan_rewind` makes every check and changes nothing, and the dry run calls it too. A closed site's redo and checkpoint are final, so the plan stays valid.

**Test.** `test_refused_rejoin_leaves_a_site_that_can_be_promoted`.

**Cost.** None.

An interruption before the first change was [fixed later](1.19-interrupted-copy.md).
