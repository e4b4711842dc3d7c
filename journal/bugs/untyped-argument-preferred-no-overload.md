# A string literal selected no overload of a stored function but that for text

| | |
|---|---|
| Found by | A tester, a model, by comparison with PostgreSQL 15; the case of `double precision` while fixing it. 0.7.0 has it too |
| Symptom | `f('2025-01-01')` got 42725 with overloads for `timestamp` and `timestamptz`. PostgreSQL calls the second |
| Cause | For an untyped argument, only `text` counted as a preferred type |
| Fix | `choose_overload` resolves a tie if one overload differs from each other one only for untyped arguments, and has the preferred type of their category there. It does so only after `upgrade finalize`, because 0.7.0 could not run a view with such a call |
| Rejected | A higher score for the preferred types. It would accept overloads of different categories, which PostgreSQL refuses, and could redirect the calls of stored views |
| Test | `tests/sql/scripts/preferred_overloads.sql`, `test_untyped_argument_prefers_an_overload_only_after_the_finalization` |
| Cost | None. Only calls that got 42725 change |
