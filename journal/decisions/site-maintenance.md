# Maintenance of a site, encrypted exports, blockers and clones

## `maintenance begin|end`

Patching a site took a switchover and two `set-protection` commands, and the operator had to remember the list of standbys. Worse, a primary returns to a listed standby by itself, so a site could regain its role just before it was stopped.

| Option | Why not, or why |
|---|---|
| The command rewrites the list of standbys | Needs no new state, but `end` cannot know the previous list, and a failover may still choose the site |
| **The record lists the sites under maintenance, with their former roles** | Chosen. `check_standby_candidate` is the one test of all automatic choices, so one refusal there covers them, and the list stays as the operator wrote it |

The entry is stored before any role moves, so a repeated `begin` knows what to restore. `end` removes it first, because the site cannot get a role with it; an interruption just then loses only the switchover back.
A site under maintenance is not used even when its substitute fails: the operator has been told that it may be switched off, and as the only standby it would be needed for a failover.
`end` makes a former primary the synchronous standby before the switchover, so that it has passed a barrier and applies promptly when commits pause.

## Encrypted exports

An export is compared with an earlier file, counted by lines and downloaded in pieces. Encrypting the whole file, as for a backup block, would have needed a second reader in each of these.
Encrypting each line keeps them all, and the comparisons decrypt. A line can hold a transaction of gigabytes, so it is a chain of pieces of 64 KiB. Whole lines can be removed unnoticed, as from a plain export.
It is off by default, because the key has to be kept apart from the data to be of any use, and programs read the files.

## Blockers

The lock table is on one writer, and knows transactions only by a random identifier. Returning the blockers with each `kQueued` would cost nothing extra, but a wait is answered only after a second, so they would be late and outdated.
`pg_stat_activity` now asks the table when any session has a request outstanding, and joins the identifiers with those that the sessions report.

## Commit figures in `status`

Two samples by the command would add their interval to a command that must answer within 2 s. Each instance keeps ten samples of its histogram instead. The command asks only after the primary is known to accept commits, for at most 250 ms.

## `clone`

It is the temporary cluster of `restore --test`, kept running. From a site it takes a backup first, which costs the space twice; a copy straight into the new site would need the seed to rewrite the database identifier, as only the restore does.
It first announced the copy when the restore had returned. On a loaded machine 4 of about 18 runs then got 57P03, because a write lease precedes the first commit point; it now waits until the port admits a client.

## Not done: the change feed

The design, for `pgoutput` over the replication protocol:

1. A slot is a catalog row with its name, publication and confirmed SCN, so it survives a failover. `CREATE_REPLICATION_SLOT` commits it, and returns that commit's SCN as the consistent point. An LSN is an SCN.
2. Retention is a `RetentionHold` on every site, as a backup's claim is, with the same priority: a stalled consumer loses its redo before commits stop, and then gets 55000 and no gap. The collector on each site derives the holds from the catalog rows.
3. `START_REPLICATION` runs `ChangeDecoder` with `select_committed` on the session's site, up to the published SCN, into a `TransactionSink` that writes Begin, Relation, Insert, Update, Delete and Commit. The decoder blocks on futures and lives in `commands`,
   so the instance process passes a factory in `SessionSettings` and runs each feed on its own thread.
4. A confirmed position is committed at most once a second. One beyond a lossy cut is an error, because the consumer has seen dropped commits; the slot stores the epoch identifier for that.
5. The annotation has no old row, so only `REPLICA IDENTITY DEFAULT` works. Unchanged large values are sent as `u`. `TRUNCATE` and rewrites appear as new trees, and need their own messages.

One decoder reached 7,600 transactions/s, so the peak rate needs decoding in parallel by transaction, with ordered output.
