# Suspended cursors and caught errors held memory that no limit counted

**Found by** the tester of clients, a model.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| 13 cursors of one idle session took 3 GiB | A suspended execution keeps the arenas of its last row, which had only their own limit | They count as memory of the session at each suspension, so the fetch gets 53200 | `test_values_of_suspended_cursors_count_as_memory` |
| One call with nested handlers took 3 GiB | A handler keeps its error, and so does a `FOR` loop whose query has failed | The frame counts it, with `SQLERRM`, towards the 256 MiB of all nested calls | `test_errors_of_nested_handlers_count_as_memory` |
