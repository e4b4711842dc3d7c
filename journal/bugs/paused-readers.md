# A pause ended the snapshots of an instance

The snapshot tester, a model, found both cases. The read got 72000, never a wrong row.

| | Another instance of a primary, paused for 60 s | The applier's instance, paused for 6 to 14 s |
|---|---|---|
| Cause | Commit points filled its socket, which closed after 30 s. A primary took that for the reader's death, also after a promotion | Registrations were only in the applier's memory, and a paused reader cannot subscribe to the successor |
| Fix | The applier probes a disconnected reader. A timeout keeps the registration. It ends after 10 s of failed connections, or on a primary of responses without a subscription | Storage keeps the registrations that are 1 to 2 s old in memory. The successor reads them before it applies, and probes their readers in every role |
| Tests | `SurvivesAPauseThatClosesItsConnectionOnAPrimary`, `PrimaryEndsTheRegistrationOfAReaderThatDiesDuringItsPause` | `SurvivesHandoffsDuringAPauseOfItsReader`, `SuccessorEndsTheRegistrationOfADeadReader`, `test_snapshot_of_the_applier_survives_its_pause` |

**Cost.** A machine that is off or silently cut off looks paused. If it had an open snapshot, the site keeps those versions and values until it returns, for at most 4 hours and only while space is ample.
There are two new requests to storage. Storage of 0.6.0 refuses them, which only disables the second fix, so the wire version stays.

**Failed attempts.** Three process tests did not reproduce the first case, because their load did not fill the socket. The tests in simulated time close the connection instead.

**Two tests depended on their random draws.** `SurvivesHandoffsUnderLoad` failed with 41 of 100 seeds before this fix, and with none without formats. Its workload was weakened at first; [a later fix](snapshot-across-a-format.md)
restored it. In `LaggingAsynchronousStandbyDelaysNoRecovery`, a retention of 4 MiB made the operator seed the site that had to lag.

**A refuted lead.** `can_keep_unprotected_point` skips its check of a storage restart if the membership tokens are equal. Storage draws each token as 64 random bits at the join and never stores it,
and every view that an instance passes on contains its own token. So no disk can bring one back.
