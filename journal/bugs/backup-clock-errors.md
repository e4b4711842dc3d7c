# Clock errors that `restore --to-time` and `--expire` did not notice

**Found by** a model's review of 0.7.0, which counted the documented limits as losses.

| Trigger | Effect | Fix |
|---|---|---|
| The primary's clock is wrong, and the redo holds no step that shows it | The restore omitted or added commits | Each step of a backup compares the primary's newest frames with the backup machine's clock. The catalog keeps the periods with a difference of over 3 s, and `--to-time` refuses them and names the SCN by the primary's clock |
| Both clocks step ahead, and the command starts afterwards | Restore points expired early | The catalog keeps each jump of at least 10 minutes between two frames, and expiry does not count it as age |

**Cost.** A wrong clock of the backup machine also makes `--to-time` refuse, and an outage postpones expiry by its length. Both lists are stored from cluster version 7 on.

**Rejected.** The files' modification times need no format, but they bound a frame's time only from above, and a copy may lose them. A conflict must last 5 s unless it exists at the command's start:
two clocks with one source step a moment apart, which would otherwise refuse the times just after each correction.

**What no fix can cover.** Suppose that every clock is wrong by the same amount for a whole series. The backup then has exactly the bytes that correct clocks would have produced at another time, so no function of it can tell the two apart.
The same holds for a step of both clocks within a gap, where there is no redo, and a gap must count as age, or daily single runs would never expire. An error that begins and ends while no command runs is judged by the redo alone, as before.

**Tests.** `ClockEvidenceTest`.
