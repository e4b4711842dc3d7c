# Two stalls that were in the load generators

## A closed loop that had not ended after 118 s

**Found by** the [overload test](programs-stay-on-their-former-executor.md) beside busy loops. A model reproduced runs of 91 to 111 s on one core of a busy machine.

**Cause.** `bench` was still logging in. After 85 s, `pg_stat_activity` showed 814 of its 1,000 connections to the primary, all idle, and no payment existed. Once the load ran, the longest latency was 1.3 s.
From its start, `bench` polled each of 9 instances 100 times per second and committed 200 heartbeats. The servers took 85% of the core, and left the rest to about 1,600 SCRAM computations.

**Fix.** Until the load starts, polls and heartbeats run four times per second. The same runs then took 29 to 55 s, of which an idle cluster used about two thirds. The load on the rest of the machine differed, and the runs were not alternated.

**Test.** None but the overload test: the effect depends on the speed of the core.

## A maximum latency of 0.4 s with 400 read-then-write clients

**Found by** the [measurements of 0.7.0](../measurements/measurements-0.7.0.md), in each run with a warm-up of 1 s.

**Cause.** With `--protocol=prepared`, pgbench prepares the statements of a client during its first transaction, and blocks the thread for each one. A thread has 50 clients with 7 statements each, so the first transactions include up to 350 round trips,
and end after such a warm-up. A model ran the script on two busy cores at 600 transactions/s:

| Protocol | Slowest transaction | Its number within its client |
|---|---|---|
| `prepared` | 2.5 and 2.6 s; under 0.1 s once all clients had run | 1 |
| `extended` | 0.26 s | 6 |

Nothing was changed. The warm-up must outlast the logins and the first transactions.
