# A seed or rewind reopened a fenced standby, and two sites accepted writes

**Found by** a model's independent test of 0.7.0, for a seed. It suspected the same for a rewind, which the simulator then reproduced.

**Symptom.** The synchronous standby was empty, and the third site reached only its storage when it was promoted by force. When the seed ended, the deposed primary served reads and acknowledged commits again.

**Cause.** The fence stored nothing on a site without a complete copy, because such a site grants no lease. But the copy ends by opening the same storage process, which the old record names as the grantor.

**Fix.** The fence stores the promotion on such a site too. The write changes the revision of the site record, so a running copy repeats its attempt and reads the promotion. A copy ends in the role that
the coordinator would choose, or closed if the site is in an earlier epoch. It waits instead of replacing a pending promotion of a forked record.

A standby with the disk of another database had the same gap: it counted as fenced, and grants if the site names and the term happen to match. It now counts as unreachable.

| Option | Why not |
|---|---|
| Refuse the promotion while the standby is empty | The operator would have to switch off a site that can safely be fenced |
| Give storage a new start identifier after each copy | Commits would need etcd after a seed, and the old primary would not learn of the promotion from its standby |

**Cost.** One write to the empty site, and one repeated attempt of a running copy. No format changes.

**Tests.** The simulator's faults `promote-during-seed` and `promote-during-rewind` report two primaries in 11 and 6 of 24 seeds with the mutation `kFenceSkipsEmptySite`, which is the old behavior.
The first version of the second fault never reached a rewind: a promoted site prefers an unreachable standby to the deposed primary. The older faults lost disks only while all sites followed one primary, and never cut off the operator.

`kFencedStandbyGrants` had no test because the primary also polls its standby, and sees the promotion before the grants end. `FencedStandbyGrantsNothing` lengthens that poll interval.
