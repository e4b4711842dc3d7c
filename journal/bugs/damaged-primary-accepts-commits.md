# "Accepting commits" on a primary that could not read its catalog

**Found by** the disk tester, a model. After one flipped bit in page 2 every statement got XX001, while `status` said "accepting commits" and named no repair.

**Cause.** The state of commits ignored damage, and only a standby got advice.

**Fix.** The state is unknown while the primary is damaged, because `status` cannot tell which commits need the damaged data. It advises a switchover and a seed.

**Test.** `DamagedPrimaryIsNotKnownToAcceptCommits`.

**Cost.** `cluster_accepts_commits` is absent also if the damage affects few commits.

**Unchanged.** On a cluster of one site, DROP TABLE gets XX001 if the table's allocation page is damaged, because only that page lists its extents. A restore is then the repair.
