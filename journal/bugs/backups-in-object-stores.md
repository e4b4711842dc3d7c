# Five bugs of backups in object stores

**Found by** a model's independent test of 0.7.0, which followed bug reports of other systems.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two commands that started together both wrote, and damaged the redo | Their first catalogs were equal, and the client takes a refused conditional write with equal content for its own earlier attempt | A new writer adds a random number to the sequence | `OnlyOneOfTwoSimultaneousCommandsBecomesTheWriter` |
| A copy of a followed prefix lacked archived commits | Small parts were deleted as soon as a large one, with a key that the copy had not listed, replaced them | The large part's key exists before its small parts, and those stay for an hour | `CopyOfListedObjectsHasEverythingThatPrecededTheListing` |
| The lag of `--follow` grew without end | Each step read all block headers of the current redo file, which downloads it | The check of page SCNs keeps its reader, and the writer remembers its parts instead of listing them | `ReaderOfAGrowingFileDownloadsOnlyTheNewBlocks` |
| `--release` failed without the bucket | Only a missing object counted as absent | So does a missing bucket. For any other unreadable backup, the error names the `--backup-id` that releases it | `test_backup_survives_a_failover_and_an_outage_of_the_store` |
| `AWS_CA_BUNDLE` restricted nothing | libcurl kept its built-in directory of authorities | The directory is cleared | `test_bundle_excludes_the_authorities_of_the_system` |

**Rejected for the copy.** Never deleting small parts leaves five million objects for a week of four threads. A delay alone would have to outlast a copy of terabytes. The early key alone fails if the copy reads it just before the replacement.

**Cost.** An hour of redo is stored twice, and each large part that follows small ones takes one more request. Release 0.7.0 reads the new keys, because it already limits a part to the size of its object.
