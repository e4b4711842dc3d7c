# Each nested call or view had limits of its own

**Found by** a model's independent test of 0.7.0.

| Symptom | Cause | Fix |
|---|---|---|
| `fib(45)` ignored its timeout, and evicted the instance in a write | A meter reports at 8,192 units, and a short nested statement dropped its rest | A meter passes its rest to the outer one |
| 28 views of 450 operators each ended the process | Nesting was limited per text, and only operators checked the stack | The outermost meter holds the stack's start, and each parse checks it |
| A recursive function took 256 MiB per level | Each nested executor has its own arenas | A call adds its variables and its caller's arenas to those of the enclosing calls, and charges the instance's budget |
| `RAISE NOTICE` in a loop grew without bound | Notices were appended without a check | 64 MiB per statement (54000), counted in one place for sessions and writers |
| Each distinct calling statement kept megabytes | A `RoutineCache` fills after its plan is counted, and omitted its tables | All caches share 128 MiB, and the least recently used lose their plans |

**Not chosen.** Streaming notices, as PostgreSQL does: a writer can send nothing before its commit, and the session's execution must fail as the writer's does.
One routine cache per executor: the enum types of variables belong to the calling statement, so its plans could be outdated for another.

**Cost.** A statement with over 64 MiB of notices now fails, and so does a view below about 700 chained operators of its readers.

**Tests.** `StatementBudgetTest`, and the recursion and the notices in `tests/sql/test_expensive_statements.py`.
