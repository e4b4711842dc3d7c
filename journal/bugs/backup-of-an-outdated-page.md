# A backup with an outdated page succeeded and did not restore

**Found by** the copy tester, a model. After `discard-page-scns`, a site had an outdated page and no applier. `backup` exited with 0, and `restore` stopped at a page SCN mismatch.
An applier does not help if the page changes only after the copy.

**Cause.** Only the source's applier compared pages with the redo.

**Fix.** The command replays the SCNs of the archived changes on each base backup: a single run before it ends, `--follow` between its steps, and `--verify` for every series.
A further layer replaces the differing pages with those of other sites, or else a full base backup starts. The old base backup is removed, unless it is the only one for SCNs that had counted as restorable.
Its series then ends before the mismatch. The format is unchanged.

**Tests.** `test_backup_copies_no_outdated_page_from_a_site_without_an_applier` and `test_backup_replaces_an_outdated_page_at_its_next_change` fail without it. `PageScnCheckerTest` covers the comparison.

**Cost.** A run reads the redo since the previous base backup again, and the blocks of the pages that it changes. The SCNs take up to 1 MiB of memory per GiB of pages. `--follow` spends about 250 ms per step
at most, so under heavy load the check may be behind the archive. Only small databases were run.

**What remains.** An outdated page that never changes again is restored as its site serves it. `verify` finds it on the site, and the [next increment](increment-inherits-outdated-page.md) replaces it.
