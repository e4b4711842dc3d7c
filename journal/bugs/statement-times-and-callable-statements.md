# `clock_timestamp()` equalled `now()`, and pgJDBC's `prepareCall` failed

Found by the tester of functions, a model; `prepareCall` was on the list of known bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| All rows of a long transaction got the same `clock_timestamp()` and `statement_timestamp()` | A statement runs again at commit, and its program had only the transaction's time | The session reads the clock once per statement, together with its random seed | `tests/sql/scripts/statement_times.sql` |
| `{? = call f(?)}` got 0A000 for the type with OID 2278 | pgJDBC passes each output as a `void` argument, which PostgreSQL omits | Parse removes those arguments from the text | `checkCallableStatement` in `JdbcChecks.java` |

The clock still does not advance within one statement. Logging each call would force every such write onto a snapshot first, and fail its commit whenever it needs one call more.

**Cost.** A statement that has a random seed, such as a stored call, reads the clock once. Statements with options carry 9 more bytes. Neither was timed.
