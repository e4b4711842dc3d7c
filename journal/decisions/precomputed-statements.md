# Precomputing statements in the session

## Problem

For each payment the writer decoded the program twice, hashed three texts twice, encoded signatures, evaluated and encoded the new
row, and descended to each leaf twice. The goal for the query layer's part was 2.5 µs.

## Design

The session runs everything that needs no page with the executor's own functions. If that raises an error, it sends the parameters
instead and the writer raises the error in its order. Compiled row operations such as "add with a bound" would be faster, but would
be a second implementation of SQL, and were not built.

A simple query has no plan in the session. Planning on a snapshot would make its first commit wait for apply, so the session thread
reads the table's catalog row from the writer once. A prepared statement learns of a TRUNCATE in the same way.

A first version resolved time zone names during precomputation. The differential tests then got 40001 without any concurrency: a
preview had succeeded without logging the zone's rules, and its repetition on a snapshot could not. Such a statement is no longer precomputed.

## Measurements

`executor_benchmark` with 10,000,000 uniformly chosen accounts, three alternating runs against `6f13966`, at a load average of 125 to 170.
Its pages are one array without undo. Cells are before and after.

| Transaction | Writer, µs | Building the request, µs | Program, bytes | Record, bytes |
|---|---|---|---|---|
| Payment, ascending keys | 9.6 to 10.5; 4.3 to 5.3 | 0.5; 2.2 to 2.6 | 3,465; 254 | 3,650; 445 |
| Payment, random keys | 7.8 to 10.3; 4.9 to 5.4 | 0.4; 2.4 to 2.7 | 3,468; 254 | 4,187; 605 |
| Payment, UUID keys | 6.7 to 9.9; 4.5 to 4.9 | 0.4; 2.2 to 2.4 | 3,476; 262 | 4,108; 634 |
| INSERT of 150 random keys | 243 to 328; 177 to 208 | 1; 50 to 57 | 5,244; 21,854 | 113,200; 81,200 |

The last program grows because its rows share their parameters. At a load average of 40, and with messages of 300 bytes, the first
case took 3.1 to 3.8 µs. So the goal is missed. No quiet run was made.

| Change | Its own gain |
|---|---|
| A second sorted run of slots in a leaf | A random key costs 160 bytes of record more than an ascending one, instead of 537 |
| An insert's annotation points to its entry | The stored value less 11 bytes: 43 bytes per payment, by calculation |
| Row index in the hint, overwriting without a copy, no hashing of identifiers | From 13,400 to 11,300 instructions per payment |
| Interleaved binary searches instead of prefetching 36 cache lines per node | Not measured alone. 10,000,000 accounts now cost 0.2 to 0.8 µs more than 1,000 |

A redo operation that moves bytes would log even fewer slots, but every reader of ranges would have to know it.

What remains is flat: the leaf request has 12% of the instructions, and no other function has more than 3.2%.

## Work and memory

Rows, operands, loaded bytes, LIKE steps and sort comparisons add to one meter, which reports about every 10 µs. A SELECT with 40 ILIKE
patterns on 200 MB ended at its timeout of 1 s instead of after 4.5 s. Beside the same UPDATE, the longest gap between payments was 60 ms
instead of 25 s.

Sorts and groupings allocate from mapped blocks and share 1 GiB. Twenty groupings of 1,000,000 rows peaked at 1,157 MiB instead of 4,500,
16 of them got 53200, and the instance returned to 120 MiB.

## The executing thread at 4 µs

**The target is missed.** At 27,000 payments/s on a loaded machine without polling, the thread took 10 µs per payment: 34% for the statements, 17% for finding the batch's leaves,
4% for the record, and 26% in the kernel, mostly to sleep and wake. `executor_benchmark` took 2.7 to 4.0 µs for the first two parts.

| Attempt | Four alternating runs, µs; unchanged code took 4.0, 3.8, 2.7 and 3.7 | Kept |
|---|---|---|
| Link-time optimization, because the profile consists of small functions in many files | 4.1; 4.0; 4.8; 4.2 | No |
| Keeping each decoded program from the search for its leaves | 4.1; 2.6; 4.1; 3.8 | No |

A second thread that finds the leaves could save at most the 17%, and was not built.

The peak of 172,000/s with 100 characters may not be the server's. With 300 characters, `redoguard bench` took 27 µs per payment on the loaded machine, and it has four cores.
Its 1,000 connections at a p50 of 5.6 ms also allow only 179,000/s.
