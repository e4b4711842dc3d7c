# Calls of functions on the writer

## Problem

A payment that is one PL/pgSQL call should run once, on current pages, and hold no lock while its commit travels to the standby. But `nextval` ended the writer's run, so every
realistic function ran on a snapshot, locked its rows there, and ran again at COMMIT. A ledger load with three identity columns had 405 payments/s with 8 clients
(busy machine, memory-backed storage), which is one per protected commit of its hottest account.

Reading the code showed three more costs, all on the one thread that executes: it computed the arguments, it stored a long argument uncompressed in overflow pages, and
each call built a new `Executor`, whose foreign key checks decoded their parent tables again.

## Options

Only the chosen option of each row was built, so the others have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where values come from | The session offers them with the program, and the run reports how many it used | A block on the writer. A program would no longer determine its results, and the writer would wait for the protection of a reservation. A counter row, which moves all users of a sequence to one instance |
| How many to offer | The recent maximum of the statement, which decays by 10% per call | A count from the function's text, which loops, triggers and nested calls defeat. The all-time maximum, with which one large batch would make every later call skip that many values of an `integer` key |
| Finding the demand | The run stops at its first missing value, and the session sends it again with more | Continuing with placeholders, which violate constraints and take other branches |
| Unused values | Back to the block if they are its last ones | Keeping them in the session, which would hand out hours-old values. Always skipping them, which gives gaps even to one client |
| A long argument | In the program twice: plain, and as a reference into the request's values | Only the reference, with which `md5(argument)` would wait for storage. Only the plain bytes, which fill overflow pages |
| An outdated plan of the arguments | One execution on a snapshot renews it | Sending function rows to the session, as for tables. It needs a second planner input for a rare event |
| Placement | Trace a run now and then, and match its first keys with the arguments | Planning the body in the session, which misses nested calls and triggers. Repeating the rows of the session's last call, which is wrong for a connection pool |

## Results

One run each of 4 to 6 s, on an otherwise idle machine with 32 cores, memory-backed storage, four instances, no dedicated cores, no TLS and 400 connections (PostgreSQL: 256):

| Load | Per second | p50 / p99, ms |
|---|---|---|
| `ledger-function@0`, 200,000 wallets | 31,638 | 11.8 / 24.1 |
| The same on PostgreSQL 15 | 2,314 | 3.9 / 1,805 |
| The clearing ledger with partitions, inquiries and reports, but without its outbox workers; closed loop | 13,830 | 22.9 / 48.4 |
| The same without reports | 14,217 | 22.7 / 51.3 |
| The same with reports, and 20,000/s offered | 14,771 | 461 / 1,380 |
| `read-then-write@20000` | 19,911 | 7.1 / 22.3 |

**The clearing ledger misses its target of 30,000/s by half.** Its writer thread is saturated, at about 70 µs per payment, while half of the machine is idle. The target allows 33 µs.
A call has 17 statements and expressions, 12 inserted or updated entries and 7 foreign key checks. The largest symbols of that thread are freeing memory (6.8%), `find_node` (6.5%),
`PageOwnership::find_page` (5.4%) and `RoutineFrame::prepare_sql` (2.3%); no other has 2%.

Callgrind counts 248,000 instructions per call on pages in memory, without partitions. Of those, about 55,000 are the test's page store, 22,000 `md5`, 20,000 foreign keys and 16,000 finding the
plans and parameters of the statements. The changes were built together, so I have no figure for each by itself.

Two ledgers in one table, each with its clients on its own instance (busy machine, about 2,000 to 4,000 calls/s):

| Each call | Commits on the two instances |
|---|---|
| Updates two accounts, before the change of the planner below | 99% and 1% |
| The same afterwards | 54% and 46% |
| Also inserts a row with a shared `bigserial` key | 99% and 1% |
| The same with `CACHE 100000` | 63% and 37% |

## What failed

- I expected a pipeline with a failing call to leave no gap. The values of a failed group return to the session, which drops them when the first smaller group commits.
  Plain inserts behave in the same way, so the test now requires only ascending values.
- I expected that naming a call's rows would separate independent ledgers. They stayed together, and so did plain statements on the previous version. The first move of their pages counted as
  contention, the coordinator then took the pages back, and the planner assumed that runs without a route execute at their origins. Samples now say whether they were forwarded.
- I estimated 35 µs per call of the clearing ledger from its instructions. The measured 70 µs is about one instruction per cycle; I have not counted cache misses or repeated runs.
- Rates on the shared build machine were useless: compressing 2 KB took about four times its usual time. I steered by instruction counts.

## Open

1. **A shared parent row** still joins independent ledgers into one group, and so does any read of a small reference table. A cache of parent keys that every delete invalidates would make
   each delete from a referenced table take all guard pages, and would not help a `SELECT`. The better design is a *frozen* table:
   - The route planner reports a tree that several groups read and no sample writes. A service program then reads all its leaves, sets a flag in its catalog row, and changes the catalog version ID.
     So every guard page depends on every row, and no reader needs a further dependency.
   - While the flag is set, a writer may keep its own copy of each leaf for that catalog version ID, and read it without ownership. The sampler ignores those leaves.
   - The first write clears the flag, as a schema change, and the planner waits for a growing time before it freezes the table again.
2. **The writer's profile is flat,** so 30,000 such calls/s on one set of hot accounts needs less work on that thread, not tuning. In order of size: evaluate the immutable expressions of
   unassigned parameters in the session (`md5` of the message is a tenth of the instructions); remember the leaf of each key within a call (the two accounts are looked up ten times); request the
   predicted leaves in `prepare_batch`; resolve variables to registers when a statement is planned, so that a call allocates nothing.
3. A locking read offers no values, so a call in the middle of an interactive block still uses a snapshot. Its report would need the counts of each statement.
4. **A shared sequence** joins ledgers if it is a leading key and a block fills only a few leaves, because the instances then append to the same leaf. Larger blocks would avoid that, but
   spread the identifiers of recent rows over a wide range.
