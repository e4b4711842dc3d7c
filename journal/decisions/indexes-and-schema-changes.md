# Indexes and schema changes

## Problem

A trial with a clearing house's schema needed two extra tables for lookups by end-to-end identifier and by participant. Adding a column meant
copying the table out and in, which took 27 s under load and held a payment for 6.6 s. Three things stood in the way: the catalog stored the
text of CREATE TABLE, the NULL bitmap grew with the column count, and a precomputed block named only its tree.

## Choices

The alternatives below were rejected by reasoning, and were not built.

- **A structured definition, with expressions as source text.** Appending each ALTER to the stored statements would grow without bound, and its replay
  would depend on names that other tables had at the time. Deparsing would make stored checks depend on the deparser's parentheses. So the text is cut
  from the statement by tokens, and a rename rewrites the column references at their offsets.
- **Added columns follow the row, each with its own NULL byte.** A column count in every row would cost each payment a byte and need a marker that old
  rows lack. An old row simply ends earlier.
- **A random definition stamp.** A counter would repeat after a rollback or a cut. It is 0, and is not sent, until a table is altered.
- **The whole new definition waits beside the old one.** A flag on each index would not make `DROP CONSTRAINT c, ADD CONSTRAINT c` or `ADD COLUMN ... UNIQUE`
  atomic, and a failed statement would need an undo for each command. The price is one pending change per table.
- **Steps read current pages on a writer.** Sorting a snapshot would be faster, but needs a snapshot that lasts for hours, space for the sort, and a second
  pass for concurrent deletes.
- **Writers enforce a pending constraint.** The alternative, that a violating write succeeds and marks the build as failed, hides the unfinished
  constraint completely. But checks run in the session's precomputation, which has no page to mark.
- **The collector aborts abandoned builds.** It commits a mark and aborts 10 s later if no step has cleared it. Watching the position alone would abort a
  live build after any 10 s without commits.
- **Index entries have no annotation.** The row determines them, so exports need none, and each saves 13 bytes plus its key and value.

## Measurements

All ran on 32 cores with a load average of 35 to 65 from other work, so rates are rough. Clusters had their data in memory, 1 million accounts and shared cores.

`executor_benchmark`, the fastest of 7 alternating runs:

| | Writer, µs | Program, bytes | Record, bytes |
|---|---|---|---|
| 0.4.0 | 2.18 | 254 | 418 |
| No index | 2.44 | 254 | 418 |
| One unique and one plain index | 3.71 | 349 | 1,003 |

The slowest runs took up to 1.7 times as long, so the first two rows were compared by instructions under callgrind: 473 million against 492 million, a figure that
includes savepoints and random seeds. The largest parts were the reset and the comparison of each statement's options. Without the reset, and with a constant to compare to, it is 483 million.

Requesting index leaves together with the table's leaves was expected to save much of the index cost. It saves about 5% of the writer's time, relative to the
unchanged binding time of the same run, which is near the noise. It stays because a run then finds all its missing pages at once.

Closed loop with 1,024 connections, in payments per second:

| Messages | `zipf` | `indexes` | Ratio |
|---|---|---|---|
| 4,000 characters | 58,671 | 57,544 | 98% |
| 4,000 characters | 40,159 | 26,973 | 67% |
| 4,000 characters | 63,501 | 38,394 | 60% |
| 100 characters | 60,126 | 48,248 | 80% |

The target of 60% is met without a margin, and needs a run on a quiet machine. With small messages the CPU time of apply and of page writes about tripled,
because each payment changes two more random pages.

One run on 300,000 rows beside 3,000 payments/s, with the latency of another client that writes the same table:

| Statement | Seconds | p99, ms | Maximum, ms |
|---|---|---|---|
| None | | 8 | 8 |
| CREATE UNIQUE INDEX | 8.1 | 11 | 60 |
| CREATE INDEX | 10.9 | 14 | 70 |
| ADD CHECK | 3.0 | 14 | 64 |
| ADD COLUMN with NOT NULL, DEFAULT and CHECK | 0.01 | 11 | 16 |
| CREATE INDEX inside BEGIN | 1.6 | 15 | 1,586 |

An online build runs one step per commit latency, so 750 million rows would take about 6 hours. Several steps in flight would shorten that.

A build was removed 0.12 s after its client was killed, and 11 s after its instance was. 300 simulator seeds with `--indexes` found no failure.

## Wrong guesses

- The first generator named conflict targets without an index. PostgreSQL reports an overflowing literal before the missing index, and RedoGuard after it.
  That is the documented difference for a statement with several errors, so the generator now names only indexes that exist.
- PostgreSQL quotes column names in the detail of 23505. The primary key's message had lacked that too.
