# Regressions of the fixes for `setval`, statement times, `lastval` and callable statements

Found by the tester of those fixes, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rolled-back `setval` into the last quarter of the range, every `nextval` got 2200H | The skip stored a position beyond the last share of the branch | It then divides the rest anew, as a committed `setval` does. If that leaves a promoted branch no share, the position stays | `sequence_effects.sql`, `SequenceStateTest` |
| A partition's `CHECK` with `clock_timestamp()` refused valid rows in a write through the parent | Only the checks of the named table decided whether the statement gets a time | Every write to a partitioned table gets one | `statement_times.sql` |
| pgJDBC's callable statement with a `Timestamp` failed at its fifth call, which committed | ParameterDescription reported the `void` parameter as `text` | It reports the declared type | `checkCallableStatement` |
| `ADD COLUMN ... DEFAULT lastval()` got 0A000 | The rewrite of a table could not check the privilege | It checks it | `sequence_effects.sql` |
| `lastval()` of a role got 55000 after two restarts of its sequence | A definition knows only its previous identifier, so the privilege cannot be found | It is refused with 0A000. The value would need the sequence's name in the session's state and in programs | `sequence_effects.sql` |

**Cost.** A write to a partitioned table reads the clock and carries a random seed. Not timed.

**Open.** `CREATE TABLE AS` refuses NULL for a `NOT NULL` domain, and `ATTACH PARTITION` refuses a new check with a `jsonb` subscript that the parent has from an earlier release. Both are errors, and undoing their fixes would bring back wrong data.
