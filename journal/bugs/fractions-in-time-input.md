# Two fractions in time input differed from PostgreSQL

| | |
|---|---|
| Found by | A tester, a model |
| Symptom | `P1000000.1W` differed by 14 µs. A time that ends in `59.9999999` just before a change of its zone's offset differed by that change |
| Cause | PostgreSQL 15 reads an ISO number as one double, and chooses an offset before it adds the fraction |
| Fix | The same order of steps. `P+1D` and `P.D` stay valid, unlike there, because a stored CHECK or DEFAULT may hold them |
| Tests | `test_input` and `test_fraction_that_rounds_to_a_change_of_the_offset` in `tests/sql/test_intervals.py` fail on 0.5.0 |
| Cost | None |
