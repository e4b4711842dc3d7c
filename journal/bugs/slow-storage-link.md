# An executor with a slow storage link stopped its peers for 2.5 s

| | |
|---|---|
| Found by | The tester of the fixes, a model. Version 0.6.0 has it too |
| Symptom | With 200 KiB/s between the executor and its storage and one value of 1 MB, the payments of the other instances stopped for 2.5 to 2.9 s. No data was lost |
| Cause | `DrainController` detected the slow appends, and then waited `drain_timeout`, 2 s, for those same appends while it kept the hot pages. It also allowed 50 ms for each MiB of a large append, even if the link had carried none of it |
| Fix | Any drain ends once an append has taken 800 ms while the peers are fast. Only bytes that have left the process earn extra time. The gap was 0.81 to 0.92 s in 12 runs |
| Tests | `SlowInstanceDoesNotWaitForAnOverdueAppend`, `StoppingInstanceDoesNotWaitForAnOverdueAppend`, `SentSizeExcludesTheQueueOfASlowLink` and `test_peer_resumes_in_time_after_the_storage_link_of_its_executor_becomes_slow` fail without it |
| Rejected | A shorter `drain_timeout`. It would also give 08007 to clients whose appends complete in 300 ms |
| Cost | That instance's own clients get 08007 for commits in such an append, which might have completed within the 2 s |
