# `redo dump` printed a transaction that a lossless failover then dropped

**Cause.** The dump read each thread to its durable tail and knew only the cuts that the site had adopted. So it also printed the dropped tail of a deposed site as committed.

| Option | Why not |
|---|---|
| End at `page_scn_limit` | It trails by a checkpoint, so a dump would lack a commit that was just acknowledged |
| End at the applier's commit point | A primary publishes unprotected commits, and a dump needs no instance |
| Skip unprotected transactions and continue | A reader that resumes after the last SCN would never see one that commits later |

**Fix.** `ProtectionBoundary` combines the durable vectors of the required sites, the cut that the site has yet to adopt and, as a last resort, the applier's protected SCN. `--include-void` prints the rest, marked.

**Tests.** `test_dump_prints_no_unprotected_transaction_as_committed` fails without it. Two fault tests used the dump to wait for an unprotected record, and now pass `--include-void`.

**Cost.** A dump asks every site. It starts up to 2 s later if one is silent, and 1 s later if its redo stays unprotected.
