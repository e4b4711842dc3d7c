# Two open bugs of backups

Models found both in earlier tests. Both still happen, and `tests/operations/test_open_backup_bugs.py` shows them.

| Bug | Cause | Why it is open |
|---|---|---|
| `backup` lacks the last commits after all instances of the primary ended at once | A commit is acknowledged once the other members' clocks have passed it, before their heartbeats are stored. A series ends at the lowest tail of the streams | A paused instance's record below that commit may still arrive. Its eviction would rule that out, but the catalog, the listing and the restore all need a frame at or above the target in every stream, so an end per stream is a new format. Only the stream's next writer can close the gap. Instances that end one after the other do that, and the backup then succeeded, with `dev stop` and with `dev kill` |
| A directory that is renamed before the finalization leaves its claim behind | A claim of cluster version 6 has only the catalog's identifier and the path | A renamed directory looks like a [copy](copy-of-a-backup-takes-its-claim.md), and the old path may exist on another machine. A wrong guess would release the redo of a live backup |

Clocks that are wrong alike on the primary and the backup machine are a limit: without a third clock, no implementation can notice them. `RefusesATimeIfBothClocksWereAheadAlike` shows it.
