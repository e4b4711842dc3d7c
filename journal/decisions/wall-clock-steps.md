# Steps of the wall clock

## Problem

A tester stepped the primary's clock ahead for a few seconds. Afterwards a cut-off standby reported 0.001 ms and passed `max_standby_lag`, a dead backup
had no lag, and `restore --to-time` omitted commits with exit status 0. The code kept maxima of wall times, clamped negative ages, and ended a search at the
first later time. The simulator had a clock fault, but it switched off every check of times for the rest of the run, so it could not find any of this.

## Lags

| Option | Verdict |
|---|---|
| A hybrid clock that never goes back | It is the bug: a step of a day lasts a day |
| Keep the newest time, and call a negative age unknown | Fixes the report. But a standby that is cut off during a step of 4 s is unknown for 4 s, and then 4 s too optimistic for good |
| Lags from round trips on monotonic clocks only | Exact, but needs state in the shipping protocol, and loss reports and backups still need wall times |
| `ReceivedTime`: remember the monotonic arrival, and reject a time that followed it | Chosen. No message or stored format changes |

The arrival is converted to wall time at each use, not once. Otherwise a standby whose own clock was behind would reject good times after its correction.
A forced promotion has the same evidence in the coordinator's polls of its tails. A backup has it in the time at which storage got its report. Every site's copy counts, because
the primary's storage usually shares the wrong clock. The newest report is the one with the highest epoch and offsets; wall times only break ties.

The evidence is in memory, so a cut-off standby that restarted after the wrong date accepted it. Storing the verdict in the checkpoint would leave a window until
the next checkpoint, and storing it with the frames changes a format. So a new applier of a standby publishes no time until it gets a frame or a leased time from the primary.
The cost: a standby that restarts while it is cut off has an unknown lag even if no clock was ever wrong.

What remains: a backlog that is applied after its wrong date, and the loss time of a forced promotion whose coordinator started after it. `BackupGap::detection_time` is of the backup host's clock. Two forks that both serve are still ordered
by the wall times of their forced promotions. Both sides compute the same order, so a wrong clock changes which one continues, not that only one does.

The simulator's checker first excused a lag that is too low only if the reported time was one that a stepped clock showed. That was too narrow. In seed 5010 of `RandomFaultsWithSteps`, in a build of that time, a standby applied a backlog that was dated
2.4 s ahead, within 0.5 s of that date, and reported a lag of 0.35 s instead of 2.1 s. The reported time was 6.01 s, and the stepped clocks showed 6.53 s and later. By the code, it came from a stream without records, whose merged position passes heartbeats of the next epoch, because the published time is the
minimum over the streams. The error is within the documented one. So `check_freshness` now considers every stepped reading from the reported time to the end of the read plus `kMaxClockSkew`, and still requires all commits from before that step. Runs without steps are judged as before.
`ClockStepExcusesALaterDateOnlyIfTheReaderAcceptsIt` tests both bounds. The seed itself was not run again, because it reproduces only with that commit's code.

## Restore to a time

The first idea was to search commits only. It silently omits a commit that was dated during a forward step if no correctly dated commit precedes the target.
Heartbeats hold the missing evidence. After any step a stream passes the target twice, and the order alone does not say which is true: the second
after a forward step, the first after a backward one. But the false crossing is a jump that a backward step of similar size cancels, while the true one lies between
frames at most 0.6 s apart. Where that does not decide, and a commit lies in between, the command refuses and names the SCNs.

Frames that repeat their predecessor's time are skipped: the first frames after a failover would otherwise date new SCNs before the outage.

The first version read only the files whose bounds enclose the target or run backwards, and their neighbors, to save terabytes of reads. That was wrong for a step that lasts longer than
its size: the wrong clock passes the target once, between adjacent frames, and the only evidence is a correction in any later file. Sampling cannot find it, because a sample
does not bound the elapsed time. A list of steps in the catalog would, but it changes a stored format and old directories lack it. So the search reads the whole series.

Each backward step is paired with the first unpaired jump of similar size. Pairing with the nearest would let an outage just after the correction hide the step, and since an outage
is indistinguishable from a forward step, every jump that stays unpaired is an alternative. A backward step without a jump is taken for a correction of drift. If the target lies in such an interval, the
commits within the step's size of it are uncertain, and need a stream without a step or a refusal. The cost: one backward step of all instances by 3 s can turn earlier busy targets of the series
into refusals with a few seconds of candidates. docs/backup.md lists the errors that the redo cannot show.
