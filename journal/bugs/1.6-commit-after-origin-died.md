# The program of a dead origin ran after its client's next commit

| | |
|---|---|
| Found by | Reading, as the rest of [bug 1.6](1.6-abandoned-programs.md). The history tester, a model, also reproduced it |
| Symptom | The new view reaches the executor 80 ms late. A client loses its instance and commits on another connection. The lost transaction then overwrites that commit |
| Cause | Only the new view cancels the programs of a dead origin. Until then they run in any order with newer ones |
| Fix | A program is dispatched only after every member has answered a probe that started at its arrival. A dead origin cannot answer, so the program waits for the view |
| Test | `test_program_of_a_dead_origin_does_not_overwrite_a_later_commit` failed 3 of 3 times on 0.5.0 |
| Cost | One round trip between the instances before each commit and preview; that of a forwarded payment overlaps the wait for its values. One message pair per peer and round. Two fields in `PeerState`. A paused instance now delays the run of a program, and not only its answer |

Rejected: cancelling when the origin's connection closes misses a program in flight, and a close that is delayed. Probing only before a session's first commit misses pooled connections.

The first version queued for the probe before it chose the executor. That bypassed the check for a late origin, and `LateOriginDelaysOnlyItsOwnPayments` failed.

[A later fix](1.6-commit-after-a-read.md) makes reads wait for the probe too.
