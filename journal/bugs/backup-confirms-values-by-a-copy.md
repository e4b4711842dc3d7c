# A backup took equal copies and outdated frames for intact values

**Found by** a model's independent test of 0.7.0. `backup` and `--verify` exited with 0, and restored values gave XX001.

| Trigger | Cause |
|---|---|
| The start of a segment reads as zeros on two sites | Bytes without a frame header look like the rest of a frame in a deleted segment, and an equal copy on another site confirmed them |
| A rejoined site loses the writes over its dropped tail | Its old frames match their checksums. Only `verify` compared them with the cuts |
| The source has lost writes of both slot tables (found by reading) | It lists fewer segments, and the others count as deleted |

**Fix.** `ValueReader` stores a frame only if it matches its checksums and the cuts keep it, and takes nothing else from another site. All other bytes are read before and after the source has compared them with
the references in the rows. Ranges that the source does not list get the same check. A seed had the second mistake too, for damage that arises after its verification, and uses the same check. A rewind copies no values.

**Cost.** Deleted segments and partly deleted frames are normal, so a base backup now scans the tables whose value counters overlap them, on its source. That needs a running instance there, and the base backup is restorable from the
scan's SCN. Three things keep this affordable: only the unconfirmed bytes wait instead of their whole batch, only the values in those bytes are read, and the scan has its own connection, so that redo is archived meanwhile.

**Rejected.** A majority of three copies fails for the same reason as two. Comparing every reference with the stored files needs random reads of the whole backup.

**Tests.** `test_backup_does_not_take_equal_damage_on_two_sites_for_a_value`, `ChecksTheReferencesIntoRangesThatTheSiteHasNotListed`, `EqualCopyDoesNotConfirmBytesWithoutAFrameHeader` and `ChecksTheReferencesIntoValidFramesOfADroppedHistory`.
