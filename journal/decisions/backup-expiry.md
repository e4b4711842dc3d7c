# What expiry may delete

**Problem.** Testers, all models, made `--expire` delete restore points in four ways: the remaining base backup was damaged, the remaining series was abandoned, the backup machine's clock was 30 days ahead,
and `1M` was read as a minute. Version 0.6.1 added a check for each of the first two, separately for `--expire` and for `--follow`. It verified only the checksums of the newest base backup, although it is the
oldest remaining one that takes over the restores of the deleted ones.

**Options for age.**

| Option | Why not, or why |
|---|---|
| The cutoff is the earlier of the local time and the last frame's time, minus the duration | Still trusts one reading: a base backup that was stamped while the primary was 30 days behind is old at once after the correction |
| Also treat no base backup as older than its predecessor | Fails if the clock was wrong from the first backup on. A plain running maximum also lets one stamp in 2099 stop expiry for good |
| Store the local time in the catalog | A new format, and nothing for existing directories |
| **Chosen:** measure each age twice, with the files' modification times as the local record | No format change. Each clock is compared only with itself, so a constant offset has no effect |

The rule about predecessors stays, without stamps in the future. A running command also limits its local time by the monotonic clock, because two machines with one time source step together.

**Options for verification.** Replaying all kept redo for each expiry would read a week of redo daily. Instead the oldest remaining base backup and the newest are each checked with the redo up to the next one.

**Tests.** `plan_expiry` is pure. Its tests enumerate all catalogs of four base backups with every set of defects, and every interval in which one clock is wrong. They found an error in the first version:
a series that ended exactly at the cutoff was deleted. The first correction covered only the primary's clock, and they found that too.

**Limits.** If both clocks are already ahead when the command starts, that cannot be told from elapsed time. A directory without new backups no longer expires. With a full disk the archive's time stands still, so `--follow` then takes it from the sites.
