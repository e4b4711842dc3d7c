# An interrupted `rejoin` or `seed` left an unchanged site empty

**Found by** the operations tester, a model, from reading. A command that was killed after the change of role, and before its first page write or erasure, left an intact site that could not be promoted.
The disk tester and the model that fixed this both found a wider case: `seed --discard-data` erased its target although the primary had failed during the export.

**Cause.** The role and the first change were two requests, and the first page was read from the primary between them. A seed checked its source only before the export.

**Fix.** One request, `BeginCopy`, carries the role and the first change. For a rewind that is a page, which has then already been read, and otherwise the reset of the streams. A seed asks the primary again just before it.
The automatic rejoin stores no `CopyProgress`, so by reading it never had this state.

**Test.** `test_rejoin_that_wrote_no_page_leaves_a_site_that_can_be_promoted`, which now also covers a seed and promotes the site, and `test_seed_keeps_its_target_if_the_primary_fails_during_the_export`.

The copy tester, a model, then found that a rewind emptied a site that had lost its page SCNs, and failed afterwards. It is now refused first: `test_rejoin_refuses_a_site_that_has_lost_its_page_scns`.

**Cost.** A new request.

**Rejected.** Restoring the role afterwards does not help a killed command, and a concurrent one may have written pages. Staging all pages first needs a second copy of them, and the site would still be unusable
until it has the redo that those pages reflect. So a copy still works in place: from its first change until it has caught up, the site cannot be promoted.
