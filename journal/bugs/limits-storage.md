# The limits of storage, apply and snapshots

A model judged each limit in the manual of 0.4.0 that admits lost data, a wrong answer or a hang in these components.

| Limit | Verdict |
|---|---|
| Without its page SCN, a site reads an old page and a primary commits on it | [Fixed](5.14-lost-page-and-page-scn.md) |
| A commit that no disk holds is lost, possibly unnoticed | No fix exists for the loss. If every disk that held it returns to a consistent earlier state, the cluster equals one in which the commit never happened, and only the client knows better |
| Damaged pages fail with XX001 until a seed; apply waits at a frame that no site has | Neither loses data or answers wrongly, and reads fail at once or by their timeout. Skipping the frame would give a state that never existed. Repairing single pages would be a new feature with the result of a seed |
| Commits stop while apply stops on the primary or the synchronous standby | They fail with 57P03 after 10 s, so nothing hangs. A primary cannot run a transaction without its pages. Continuing without the standby's apply would make the takeover time unbounded, so it is the operator's choice or that of maximum availability |
| A read fails with 72000 after storage or the applier restarts | An error, never another state. Old versions are in the applier's memory for their first 5 s. Surviving every failure would need a durable before-image ahead of each page write. An applier that is paused until its eviction has failed in this sense. Losses without such a failure were fixed: by a [pause of the reader](unregistered-snapshot.md) and by a [format](4.1-format-of-uncached-page.md) |
| Two instances of a standby may be at different SCNs | Each serves a prefix of the commit order, and `wait_for_scn` orders reads across them |
| At 2 GiB free, the redo of a lagging site is recycled | No fix exists on a finite disk: the alternative stops commits for an absent asynchronous site. No commit is lost, because the checkpoint has passed that redo |
| Below 1 GiB free, a site accepts no commits | A prompt refusal. Statements that free space are accepted, and a [refused transaction now returns its space](rolled-back-parts-fill-disk.md) |
| A failed flush stops the storage service | Required. The kernel may have dropped the dirty pages, so a repeated flush could report success for lost bytes |
| A database that is seeded under a missing volume disappears with the mount | Fixed in 0.5.0: storage exits, and refuses the empty volume |

## Still open: another program fills the volume

Admission checks the free space and reserves none. If another program takes it all, a frame that needs a new segment, or new pages beyond the reserve file and the recycled redo, wait until space is added. Nothing is lost.
`PagesOfAcceptedRedoAreWrittenAfterAnotherProgramFillsTheDisk` shows it, and is expected to fail.

One run on a cluster did not reach that state. The primary's XFS volume was filled to the last block during an UPDATE of 200 MB. That got 57P03, reads and DROP TABLE still worked, and commits resumed when the other file was removed.

No fix was built. A larger reserve file only moves the limit, because a transaction can take 3 GiB. A complete fix allocates each transaction's segments and pages on both sites before its commit, which adds a round trip to both and a
release protocol for every way in which a transaction can end.
