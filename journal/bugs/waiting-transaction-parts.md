# A large transaction that waited over 28 s was exported without its early changes

**Found by** a model that tested exports.

**Symptom.** A transaction with a COPY and a DELETE waited 55 s for an allocation page after its last part, with `redo_retention=64MiB`. It committed, and a forced failover lost it.
The export had none of its 300,000 inserts. `rejoin` reported the recycled redo, and the `.rows` file had the final state of the rows.

**Cause.** `PartRetention::add_record` ends the retention `kReferenceHorizon` after the last part. The clock can pass that in 28 s, and a sliced run had no such limit.

**Fix.** Appliers and commands of 0.6.0 read these records as ordinary parts.

1. The parts withhold the end of the annotation: half of it, and at most 4 KiB. Until its final record, the run writes one byte of that as an ordinary part in each quarter of the horizon.
   Readers concatenate the pieces before they decode them. 4 KiB last for 8 hours on an idle clock.
2. If two records of the run would still be over 7/8 of the horizon apart, it rolls back at its end and runs again, as after a membership change.
   That covers a jump of the clock, a stall between the regular parts, and a run without withheld bytes.
3. A checkpoint ends a retention only if its SCN advances. A restarted applier reads the parts again, and could otherwise expire the first ones before it had read their renewals.
   Without this step the tester's script still failed in 1 of 4 runs.

**Tests.** `TransactionThatWaitsBeyondTheHorizonKeepsItsParts` and `TransactionRunsAgainIfItsPartsHaveExpired` fail without it. They run the writer; `SuccessorRetainsAnOldPartUntilItHasReadItsRenewal` fails without step 3.
The first replaces an expected failure of the same name, which gave the applier a sequence of records that the writer no longer makes.
`LaggingAsynchronousStandbyDelaysNoRecovery` now always retains 256 MiB: in seed 7, site c lost its redo and was seeded instead of lagging.

**Cost.** A record of 90 bytes for each 7 s of such a wait, and a second run in case 2. The third run [writes no parts](parts-expire-in-every-run.md).

| Rejected option | Objection |
|---|---|
| Remove the horizon, or raise it to about `kEpochScnGap` | A writer of 0.6.0 writes no [empty part](rolled-back-parts-retain-redo.md). Its stream's redo could be retained without limit, or 512 times as long |
| Renew the retention with an empty part | An empty part means a rollback |
| Only repeat the run | A transaction that waits long in every run would never commit |
