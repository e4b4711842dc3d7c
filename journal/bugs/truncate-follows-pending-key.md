# TRUNCATE CASCADE followed a pending foreign key

| | |
|---|---|
| Found by | A model's independent test of 0.7.0 |
| Symptom | During an online `ADD FOREIGN KEY` that had to fail, `TRUNCATE parent CASCADE` emptied the child, and the `ALTER` then succeeded |
| Cause | `referencing_tables` includes pending keys, because writes must check them, and `TRUNCATE` followed that list |
| Fix | `TRUNCATE` follows only the keys of the current definitions. It aborts a pending change that references its table, whose statement then starts again, so the order is serial |
| Test | `IndexTest.TruncateAbortsAPendingForeignKeyInsteadOfFollowingIt` |
| Cost | That `ALTER` verifies its rows again |
