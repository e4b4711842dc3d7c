# Suspended cursors, caught errors and sorters held memory that no limit counted

**Found by** the tester of clients, a model.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| 13 cursors of one idle session took 3 GiB | A suspended execution keeps the arenas of its last row, which had only their own limit | They count as memory of the session at each suspension, so the fetch gets 53200 | `test_values_of_suspended_cursors_count_as_memory` |
| One call with nested handlers took 3 GiB | A handler keeps its error, and so does a `FOR` loop whose query has failed | The frame counts it, with `SQLERRM`, towards the 256 MiB of all nested calls | `test_errors_of_nested_handlers_count_as_memory` |
| 600 aggregates with `ORDER BY` took 3.7 GiB for two rows | Each sorter kept the buffer in which it had encoded its largest row | It releases a buffer above 64 KiB after each row | `test_ordered_aggregates_keep_no_row_buffers` |
