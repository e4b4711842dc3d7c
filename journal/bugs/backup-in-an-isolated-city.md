# A backup in an isolated city succeeded after the distant site was promoted

**Found by** a model's independent test of 0.7.0: the command exited with 0 without commits that the new primary had acknowledged.

**Cause.** Without etcd, the answers of the primary's and its standby's storage counted as proof that there had been no promotion. With `isolation_timeout`, a promotion needs neither.

**Fix.** Without a majority of etcd, an instance of the primary must answer, after the command began, that it holds the write lease. Every promotion waits for the end of that lease.

**Rejected.** New frames on the primary prove nothing: a paused instance writes a frame that it sealed long ago.

**Cost.** While etcd is down, a backup also needs a running primary. The backup credentials now permit `GetAgentStatus`; a primary of 0.7.0 refuses it, so such a backup exits with 1.

**Tests.** `CityWithoutEtcdNeedsTheWriteLease` and `test_backup_without_etcd_needs_the_write_lease_of_the_primary`.
