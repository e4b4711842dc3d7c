# A promoted site revealed commits that had one copy

**Found by** a model that compared `docs/guarantees.md` with the list of promises. [Early shipping](../decisions/early-shipping.md#reads-after-a-failover) had added the exception.

**Symptom.** Site a's redo writes were held, b stored an INSERT, and a lost power. With c down, the promoted b returned the row, which no other disk held. A primary that was forced open
without its standby did the same with commits that had ended with 08007, also in 0.4.0.

**Cause.** Everything that a failover's cut kept counted as protected. Only a restart held anything back.

**Fix.** The primary reports its durable vector, and the standby's ingest remembers it. `find_kept_protected_scn` merges it with the checkpoint and with the tails of the reachable sites. The lowest
SCN that is not covered goes into `restart_protected_scn`, so the existing gates of replies, reads, page writes, asynchronous apply and backups hold the rest back until the next standby has acknowledged it.
Snapshots from before the promotion are at or below the reported vector, so they stay readable.

**Tests.** `test_15_promoted_standby_reveals_no_unflushed_commit` and `PromotedStandbyRevealsAnUnflushedCommitOnlyOnceItIsProtected`. Every simulation now runs `ProtectionChecker`, which compares each acknowledged SCN and the
dependencies of each snapshot read with the writes of the disks. `check_answers_are_protected` does that for process tests in the periods that a scenario declares.

**Cost.** A read that depends on the last few milliseconds before the failure waits for the new standby, as commits do. Without one it gets 57P03 until a standby returns or the operator lowers the mode. Under
load that includes the hot rows. If the promoted site's storage had restarted and no other site is reachable, it includes all changes after the checkpoint's page SCN limit. A report grows by
64 bytes, so the wire version changes, and a single client's commit causes one more report. No stored format changes.

**Why those reads cannot be served.** In one run a flushes a record, acknowledges it, and fails before its report arrives. In another it fails before the flush. Site b sees the same in both. The first forbids an answer
without the row, and the second one with it.

| Rejected | Reason |
|---|---|
| Read at the last SCN that is known to be protected | It misses the acknowledged commit of the first run |
| Acknowledge only after the standby has confirmed the report | One more round trip in every commit |
| Remove early shipping | It keeps those reads, but raises the p99 from 7.2 to 10.8 ms, and does not cover the forced primary |
| Use only the apply limit, which was already reported | It trails by a heartbeat, and a stream that is late on the primary would hold back all others |
