# Bug 4.3: one large frame degraded maximum availability

| | |
|---|---|
| Found by | The stress tester, a model. [The first fix](4.3-large-records.md) left this part open |
| Symptom | A value of 15 MiB on a link of 6 MiB/s made the primary give up a healthy standby |
| Cause | The lag was the time that the standby's durable SCN took to reach the primary's, and that SCN advances only by whole frames |
| Fix | `LargeFrameTracker` counts arriving bytes of a frame above 512 KiB as progress of that stream, and allows 10 ms per MiB for the flush of one above 32 MiB. Each stream is judged separately, so one that is cut off still degrades the mode after 1 s |
| Tests | `test_one_large_frame_does_not_degrade_maximum_availability`, `LargeFrameTrackerTest` |
| Regression | The first version restarted the limit with each frame, so a series of them on an overloaded link caused refusals instead of a degradation. The takeover tester, a model, found it. Slow frames less than 1 s apart now share the limit; `ConsecutiveSlowFramesShareOneTimeLimit` |
| Cost | Commits behind such a frame wait for it. The transfer may take 5 s and 40 ms per MiB, which is less than its commit's timeout, so a link that only trickles still degrades the mode. `WriterStatus` has one more field |
