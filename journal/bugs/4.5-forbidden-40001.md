# 4.5: 40001 where it is promised never to occur

Found by the transactions, clients and SQL testers, all models.

| Symptom | Cause | Fix | Test in `RetryTest` |
|---|---|---|---|
| Plain SELECTs got 40001 after an earlier conflict on their connection | The supposed retry ran as previews, which keep no snapshot | Until its first write or locking clause, a preview only reserves, and the results come from a snapshot | `PlainReadsAfterConflictStayOnOneSnapshot` |
| The same after `DISCARD ALL`, which also kept `last_commit_scn()` | Not reset | Reset | `DiscardAllForgetsConflictsAndLastCommit` |
| One round trip with a zone name or session function got 40001 | It ran on a snapshot, and under load its results never verified | Unsent results become gaps again, and a program reports them. A round that a program has rewound holds up to 64 MiB of output | `OneRoundTripCommitsAlthoughEverySnapshotIsOutdated` |
| So did COPY in the extended protocol | The same | The same | `ExtendedCopyReportsConcurrentDuplicateKey` |
| So did COPY into a table that was replaced meanwhile | Its data is already converted to the old types | 42P01 if the table is gone, otherwise 55000 | `CopyReportsConcurrentChangeOfItsTable` |

- **Cost.** A retry without `FOR UPDATE` holds its rows for one apply delay longer per reserving read. [Further cases](4.5-one-round-trip-40001.md) were fixed later.
- **Rejected.** Converting received COPY data to the new types would store `7` for the text `007`.
- **Found on the way.** A `SAVEPOINT` behind the failed statement of a program survived (`AtomicityTest.SavepointAfterFailedStatementIsSkipped`).
