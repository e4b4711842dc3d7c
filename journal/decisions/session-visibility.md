# Seeing sessions, slow commits and who did what

In a trial of 0.3.0, one query stopped every payment for 5 s, and nothing showed whose it was or could end it. The constraint on the remedy was that a
payment pays no lock, allocation or copy for it. Only the chosen options were built; the others were rejected by reasoning, so they have no numbers.

## Listing sessions

| Option | Verdict |
|---|---|
| Each session publishes its state and text in shared memory, as PostgreSQL does | Copies the text for every statement, for a reader that rarely exists |
| Atomic fields, and an atomic shared pointer to the statement | libstdc++ locks that pointer, and a row could mix two states |
| **A fiber on each session thread reads the suspended sessions** | Chosen. A session keeps a pointer to its cached statement. The cost is that one stalled thread makes its instance appear unreachable |

An instance that does not answer could fail the query, but the view is needed most during such a fault. A warning alone is invisible in most drivers.
So the result has both a warning and a row for that instance.

The process ID contains the instance's number, so a signal needs no directory. This also fixed a gap that only the HAProxy recipe revealed: a balancer
sends a CancelRequest to any instance, which used to drop it. IDs start at a random value; counting from 1, an ID noted before a restart would name another session.

## Stages

The log thread already reads its clock once per batch, so it reports two durations with each result without a further read. They are durations because the loops and the
sessions use different clocks. `protection` is not split into disk and standby: the two overlap, and a commit also waits for other streams.

A session adds two exact clock reads per commit request, and reads the coarse clock twice per round trip and once per transaction.
In one profile of 4 s at 8,000 payments/s on 1,000 connections, on a machine with a load average near 55, the session threads had 10,180 samples:

| Code | Samples | Share |
|---|---|---|
| Histograms and the check for a slow transaction | 27 | 0.3% |
| All clock reads, including those that existed before | 121 | 1.2% |

The inlined pointer assignment is not separable in that profile, and no alternating comparison of rates was run. Listing 1,020 sessions took 25 to 98 ms under that load.

## The log

A plain rate limit would often drop the one line that matters, because the transactions that a long one has delayed end together with it. So a transaction
that took twice as long as all others of the second passes the limit, which adds only a logarithmic number of lines.

Role commands are logged by the storage processes on the command's own report. Adding the account to each control message would have missed `seed`, `rejoin`
and refusals, which are decided in the command's process.

## Recipes

With the files of `examples/`, one autocommit client on each path, and site a killed:

| Longest gap between commits, 3 runs | Seconds |
|---|---|
| HAProxy | 1.36, 1.55, 1.45 |
| PgBouncer in front of HAProxy | 1.59, 1.66, 1.61 |
| PgBouncer with its defaults, in the trial of 0.3.0 | 15 |

HikariCP discards a connection after 57P03. Another SQLSTATE would avoid those logins, but it would break the documented clients, and it would keep connections
to an instance without a lease in the pool. The recipe pauses before each retry instead.

## Switchover

A primary records its opening half a lease after it opens, so a quick second switchover erased that time. The command now waits up to 2 s for the record.
The test of that change failed for another reason: the target's storage stalled for 3 s, and the switchover was refused because the target had adopted the
epoch 80 ms earlier and was not verified yet. That state now makes the command wait, as a lag does.
