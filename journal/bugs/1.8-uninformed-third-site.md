# 1.8: two primaries after a true `--sites-off`

**Found by** the roles tester and the tester of leads, both models.

**Symptom.** Site c was cut off, a was off, and `failover --to c --sites-off a` reached b and c. When a returned, it took the running b as evidence that nobody had been
promoted, and opened. Both sites acknowledged inserts of the same keys.

**Cause.** The command informed b only after c had opened, so an interruption or a timeout skipped that step. It also skipped it silently if b had a record that c had missed,
because c's new record was then no descendant of b's.

**Fix.** The cut of a detached promotion waits until each site is named as off or holds the pending promotion (`check_all_sites_fenced`). The command stores that record on the sites that
it reaches, with the function that the target uses, and reports them in its next request. It also sends the records that the target lacks, which the promotion supersedes. A site that cannot be fenced
keeps the target closed, and the command fails. Two related refusals are new: for a running site that the target's configuration does not list, and for a known detached primary that is neither reachable nor named.

**A hole in the first fix,** found by the failover tester, a model: the waiting promotion never expired. Site a reopened, b lost its disk, and c then fenced the empty b and opened too. The cut now needs a recent request
with the same statement, and the command fails if a site's storage restarts meanwhile.

**Rejected.** Requiring that the target itself reaches every unnamed site is simpler, but refuses commands that the documents of 0.4.0 allow.

**Tests.** Each test of `sites_off_test.cc` failed before its fix.

**Cost.** An interrupted command can leave all sites closed until it is repeated. `StartFailover` has four more fields.
