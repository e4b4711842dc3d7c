# `--follow` restored an outdated page after its site was repaired

**Found by** a model's test of 0.6.0, and [documented](increment-inherits-outdated-page.md) until now: after `discard-page-scns` and a `seed`, the backup kept the site's old page until its next base backup.

**Cause.** Nothing recorded that a base backup had pages which no page SCN had checked.

**Fix.** Unless `--site` names it, a site with an `unchecked_pages_id` is the source only if no checked one is as healthy. The catalog keeps that identifier. Once the source has none, or has the primary's and that is another,
the base backup counts as damaged, so `status` reports it and a full one replaces it.

**Failed attempt.** Restarting an unfinished base backup for any checked source never ended when those sites were damaged, which an existing test showed. Now only an undamaged source replaces a complete one, at most once per `--base-interval`.

**Cost.** One full base backup for each such repair, and reads from the synchronous standby while the distant one is unchecked. Before cluster version 7, the identifier does not survive a restart of the command.

**Second fix.** Until the replacement was complete, and for earlier SCNs, a restore still had the site's page. Before such a base backup counts as restorable, the command now compares its page SCNs with those that a checked site has recorded,
and adds a layer with the later pages. Refusing the unchecked source was rejected, because it may be the only undamaged one. No redo is archived during that comparison. `test_base_backup_has_no_outdated_page_of_an_unchecked_source` shows it.
The later repairs remain necessary if no checked site is reachable during the copy, which two older tests [now arrange](../measurements/review-of-0.8.0-tests.md#changes-after-c8854e96).

**What no fix can cover.** If no checked site is reachable, nothing that the command can read differs from a site that never received the commit: the page is valid, its recorded SCN is gone, and its redo precedes the checkpoint.

**Third fix.** A single run still exited with 0 if its only source was a synchronous standby with unchecked pages, although a restore lacked an acknowledged commit. It now keeps its copy and exits with 1, as for any other commit that it cannot confirm,
unless a reachable site has checked pages or the primary has the same ones. `test_backup_of_only_an_unchecked_standby_reports_no_success` got exit status 0 without it.
The cost: if all sites descend from one discard, a single run also exits with 1 while the primary is unreachable. Refusing the restore was rejected, because that backup may be the last copy.

**Fourth fix.** A tester, a model, showed that the third fix took the reachability of a checked site for a comparison: a site whose checkpoint preceded the lost commit counted, and a repeated run without a new base compared nothing.
It had also made every run fail on a healthy cluster whose sites had each used the file, because the primary was the last choice as a source.
A run now needs a comparison with a checked site at or after the base's checkpoint, which it makes before it ends if the copy had none, and prefers the primary's pages among unchecked ones.
The cost: a run from an unchecked source can wait for one `checkpoint_interval` of a checked site, and fails if that exceeds `--timeout`.
The tests are `test_checked_site_with_an_old_checkpoint_confirms_no_backup`, `test_repeated_backup_compares_the_unchecked_pages_of_an_earlier_run` and `test_backup_succeeds_after_every_site_has_discarded_its_page_scns`.

**Fifth fix.** A tester, a model, showed two more single runs that exited with 0 although the restore lacked a row.

- The copy began on a site with an outdated page and continued on an unchecked primary, whose identifier replaced the first. A base from sources with different identifiers now gets `kMixedPagesId`, which matches no site.
  Keeping the first identifier unless it is the primary's was rejected by reading: after a switch away from an unreachable primary, its return would confirm the mixed base.
- The comparison skips a page that has changed after the base's checkpoint and leaves it to the check of the redo, but the run ended at the tail of a lagging source, before that change.
  The run now needs the redo up to the highest skipped page SCN, and otherwise exits with 1. Raising only the target time was rejected by reading, because a run also ends when its source stalls.

The cost: a mixed base is copied again or the run fails, and a run from a lagging unchecked source lasts longer by that lag.
Neither case has a regression test in the project. The tester's two scripts, which depend on timing, lost the row on real processes before the fix and not after it.

**Test.** `test_following_replaces_unchecked_pages_after_the_seed_of_their_site`.
