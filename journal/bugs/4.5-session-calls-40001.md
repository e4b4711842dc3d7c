# One round trip got 40001 with current_scn() beside another session function

| | |
|---|---|
| Found by | Reading |
| Symptom | A write that read over 256 busy leaves got 40001 if it also used `wait_for_scn`, `set_config`, a signal or a view of sessions or sites |
| Cause | A program could not repeat those calls, so it could not replace the results with those at its read SCN |
| Fix | The session logs the arguments, result and warnings of each call, and the program replays them. `wait_for_scn` returns the read SCN. A statement without a table is logged only for its replacement, and never verified |
| Tests | `OneRoundTripTest.OtherSessionFunctionsKeepCurrentScnReplaceable`, `ReplacedResultKeepsEachValueOfAVariable` and `test_write_with_current_scn_and_other_session_functions_never_conflicts` |
| Cost | Up to 16 MiB of logged calls per statement, and a new field in the program format |

An argument that depends on `current_scn()` [remains open](open-session-bugs.md).
