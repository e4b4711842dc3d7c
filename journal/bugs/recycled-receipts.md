# A long forwarded transaction got 08007 after its executor's redo was recycled

| | |
|---|---|
| Found by | The history tester, a model, from an open lead |
| Symptom | A forwarded UPDATE ran for 25 s beside other redo. When its executor was killed, the healthy origin answered 08007 instead of 57P03 |
| Cause | The search for its receipt started where the executor's stream had ended at forwarding, and storage had recycled that redo |
| Fix | Whenever that stream has grown by 1 MiB, the origin asks the executor whether the program is unfinished, and then moves the start of the search to the executor's durable tail |
| Rejected | Using the tail that the executor gossips. The result of a committed program may be held or in transit, so the search could miss its receipt and refuse it |
| Test | `test_long_program_is_refused_after_the_redo_of_its_executor_was_recycled` fails without it |
| Cost | One hash set entry per forwarded program, and up to 20 requests per second and executor. The request is new, but the wire version stays: an executor of 0.6.0 answers it with an error, which leaves the old behaviour |
