# Open: 40001 in one round trip

Neither loses data or gives a wrong result. Both come from reading, and each has an expected failure in `tests/drivers/test_busy_table.py`.

| Trigger, on contended rows | Cause | Next step |
|---|---|---|
| Over 64 MiB of results in a round that runs on a snapshot, as after `ROLLBACK TO` or with a zone name in a value | Held output is sent at that size | Discard the rows instead, and commit with `ResultMode::kDigests` |
| Reads of over 256 busy leaves, with a portal that is fetched in parts or after a later write. The same with `current_scn()` beside `set_config` or `wait_for_scn` | A program cannot replace those results, and 1,000 attempts cannot reserve all leaves | Give each fetch a gap, and divide the statement's rows among them |
