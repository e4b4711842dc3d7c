# Two open bugs of backups

Models found both in earlier tests. Both still happen, and `tests/operations/test_open_backup_bugs.py` shows them.

| Bug | Cause | Why it is open |
|---|---|---|
| `backup` lacks the last commits after all instances of the primary ended at once | A commit is acknowledged once the other members' clocks have passed it, before their heartbeats are stored. A series ends at the lowest tail of the streams | The command cannot tell a dead instance from a paused one, whose record below that commit may still arrive. Only the stream's next writer can close the gap. Instances that end one after the other do that, and the backup then succeeded, with `dev stop` and with `dev kill` |
| A directory that is renamed before the finalization leaves its claim behind | A claim of cluster version 6 has only the catalog's identifier and the path | A renamed directory looks like a [copy](copy-of-a-backup-takes-its-claim.md), and the old path may exist on another machine. A wrong guess would release the redo of a live backup |

Clocks that are wrong alike on the primary and the backup machine have no test: without a third clock, no implementation can notice them.
