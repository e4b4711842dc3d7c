# Documented limits of clients, SQL and security

These admit lost data, a wrong answer, a hang, a crash or open access. The verdicts come from reading unless they name a run.

| Limit | Verdict |
|---|---|
| L6: an UPDATE of all accounts stops the payments | No fix. Both write the same rows, so one must wait or restart, and restarts starve the large one. The wait ends with it or with a cancellation, as in PostgreSQL |
| L21: 08007 | No fix. A silent standby may hold the record and be promoted, or lack it. Either definite answer could be false |
| L23: a group shares one SCN | No wrong answer. It commits atomically in the order sent, so every snapshot is still a prefix |
| L35: a stalled writer gives no answer | [Fixed](5.16-stalled-last-writer.md) |
| L36: psycopg stays with a silent host | The example is [fixed](3.25-example-clients.md). A paused server cannot influence the driver |
| L37: excess clients wait in the listen queue | No hang. Each of the 256 slots frees within the login timeout; `ConnectionsFarPastTheLimitGet53300` shows it |
| L37: `wait_for_scn` waits, and `lock_timeout` has no effect | Both are promised in these words. An instance cannot know that an SCN will never be reached. The wait can be cancelled, and reservations expire within 2 s |
| L38: memory per statement has no total | Partly fixed: [results and plans](3.8-memory-outside-budgets.md), [catalog queries](3.8-catalog-query-memory.md). A computed row and the output of a program are still bounded only per session |
| L40: literals in tables before 0.4.0 follow the installed zone rules | No fix. Neither the value nor the rules at creation were stored. Any ALTER TABLE stores the current value |
| L40: `a / 0` can fail where PostgreSQL removes it | Not changed. It gives an error and no wrong row, and SQL does not define which operands are evaluated |
| L40: a reservation can be missed | It gives 40001 and no wrong result. A reservation dies with its instance. The case without a fault on one instance is [fixed](range-and-key-reservations.md) |
| L41: `/primary` stays 200 while commits are refused | Promised in these words. No other site could commit, and 503 would only take the reads away too |
| L42: HTTP has no authentication | Not changed. The port changes nothing and shows no rows |
| L43: the users file is not replicated | Not changed; replication would be a feature. An unreadable file cannot tell who was removed, and refuses logins. PostgreSQL also keeps sessions after a password change |
| L44: trusted machines, no channel binding, no TLS on loopback | Not changed. `verify-full` authenticates the server, and a machine that holds the data can read it |
