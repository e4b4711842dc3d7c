# One reader for the source of a seed, rewind or backup

**Problem.** The three commands shared the transfer of bytes, but each judged its source by comparing statuses around its reads. Each comparison had missed something once: a backup took the
segments that a seed had erased for deleted ones, and all three needed their own check for a page mismatch. Seed and backup also had different rules for corrupt segments and skipped pages.

**Decision.** Storage checks a handle before and after each read. The handle is made from a status that the caller already has, so nothing can happen between that status and the opening.
`CheckpointReader` has the rest once: the hold, the verification before an erasure, the skipping of unused corrupt pages, and the verification of segments.

| Option | Why not |
|---|---|
| Readers as objects in storage | They would need expiry and limits. One revision number per process gives the same verdict |
| Refusing after any change of the site record | A change of the protection mode would end a seed of several hours |
| Refusing for any known corruption | One corrupt page of a dropped table would block every copy, as it once did |
| Refusing a site whose page is newer than the primary's | That site has the only correct page |
| Verifying values entirely inside storage | Only the tables say which bytes are referenced, and storage cannot read tables |
| A second hold for a backup | The hold of its directory must outlive the command, and already covers the checkpoint |

**The two rules for segments.** The backup's was stricter, so the seed now uses it: it reads repaired bytes until they are stable, and publishes nothing below the SCN of the verification.
Two differences had to stay. A seed has verified all values before it starts, so it does not confirm partly deleted frames with another site, which would double its traffic.
And my first draft kept a whole frame in memory until its checksum was known, but a frame can have 3 GiB. Beyond 64 MiB, a seed therefore writes the bytes at once, and again if the frame proves corrupt.

**A wrong guess.** The seed first kept its reader's hold to the end. Such a hold is exempt from `redo_retention`, so a slow seed would have overridden that limit, against
`SeedFailsBeforeTheEndOfItsCopyOnceItsRedoIsRecycled`. The hold now covers the checks and the export, and ends once the coordinator's hold for the seed covers its checkpoint.

**Left in the backup.** `get_unchanged_source` still guards the archived redo and the repair of single pages, which are no reads of a checkpoint.
