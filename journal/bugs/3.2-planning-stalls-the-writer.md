# Bug 3.2: parsing, planning and wide rows stalled the writer

| | |
|---|---|
| Found by | The SQL, clients, operations and stress testers, all models. The query tester, a model, found the same for arrays |
| Symptom | A statement within the documented limits got its instance evicted |
| Cause | Each loop had to be given a meter, and many had none. libpg_query cannot yield at all |
| Fix | Each coroutine has a current meter, and the conversions of values add to it, so every loop over values is metered. Parsing, planning, building a table and editing a definition are computations: above a small cost they move to a helper thread as a whole, whatever loops they contain. Two superlinear searches, for timestamp literals and constraint names, were replaced |
| Tests | `test_expensive_statements.py`: all four tests failed without the fix. `PlanningLimitsTest.ArrayConversionsReportTheirWork` and `ComputationTest` need the new interfaces |
| Cost | One more thread per writer or session thread that has met a large statement. Planning a statement on a table throws one exception. A transaction with an uncached statement above about 4,000 tokens runs in slices |

A time-based slice was rejected, because the simulator must be deterministic. A cancelled parse still occupies its helper thread until libpg_query returns.
A table whose expressions exceed 8 MiB is not cached, so each statement builds it again. A catalog query holds all tables at once, outside any budget.

The new work counts changed the simulator's schedules, and `DistantOldPrimaryCountsAsStableDespiteItsLag` then failed with seed 1; before, it failed with seed 15.
The message trace shows the send window's drain, whose pause of 0.4 s rightly restarts the stable period. Allowing for one restart was too little:
that seed has two such pauses and one late sample. The test now keeps its load until the site is stable, for at most 15 s.

A later probe with 14 statements near the limits found that the digest of a verified row was hashed in one step; it is now metered (`ResultDigestTest`).
The longest remaining delay of another client was 0.25 s, for a verified row of 15 `bytea` values of 16 MB in text format. The others stayed below 0.12 s.
