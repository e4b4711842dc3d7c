# Bug 3.4: plain load stalled the writer

| | |
|---|---|
| Found by | The stress and transactions testers, both models |
| Symptom | 128 concurrent UPDATEs of 26 ms each, or one transaction that updated the same rows 500 times, got a healthy instance evicted |
| Cause | One task ran up to 64 programs, each with its own work limit. A page's list of written ranges grew with every write, and sorting it counted as one unit of work |
| Fix | The programs of one task share one work limit. The list is merged whenever it has doubled, and its final sort counts by its length |
| Tests | `LargeTransactionTest.OneTaskDoesAboutTheWorkOfOneShortRun` and `PageWritesTest.RepeatedWritesKeepTheRangeListBounded` failed without the fix |
| Cost | One addition per program, and one comparison per new range |

The lists still do not count in `max_run_memory_size`. Each is now bounded by the page's size.
