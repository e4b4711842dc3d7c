# A large frame hid a hanging disk from maximum availability

**Found by** the model that fixed [the other faults behind a large frame](large-frame-hides-a-failed-standby.md).

**Symptom.** With one redo stream, commits waited 2.1 to 2.2 s instead of 1 s when the standby's disk hung during the transfer of a large frame.

**Cause.** An incomplete frame needs no disk write, so its bytes kept arriving and counted as progress. They stopped only when the receiver's lease and the ingest's session had expired, 1.2 s after the hang. The timeout of 1 s began then.

**Fix.** Once storage has detected the hang, the ingest reports its duration in `apply_stall_time`. No message changes.

**The same mistake** hid a stalled page loop of storage. Reporting it was not enough in one of 8 seeds, because the acknowledgements ended before the reported time reached 1 s. For a stream with a large frame, the primary now adds the silence that follows to the last reported stall.

**Tests.** `HangingStandbyDiskCausesADegradationInTime` and `StalledPageLoopOfTheStandbyCausesADegradation` fail without it.

**Cost.** A hang of 1 to 2.2 s during a large frame now causes a degradation, as it does at other times.
