# Bug 4.3: a large record stopped commits or degraded protection

| | |
|---|---|
| Found by | The stress tester, a model |
| Symptom | A record of 460 MB stopped the commits of other instances. Under maximum availability, one of 230 MB made the primary give up a healthy standby |
| Cause | Unread redo counted as backlog at once, but a large frame was exempt only after all of it had arrived. The receiver took only a new published SCN for progress |
| Fix | Before it reads a gap of 32 MiB or more, the applier reads the next frame's header. It also reports progress inside a batch, and the receiver allows 4 ms per MiB for reading a large frame |
| Tests | `RedoFeedTest.KnowsTheSizeOfALargeFrameBeforeItArrives` and both cases of `ReceiverTest` failed without the fix |
| Cost | One more read of 4 KiB per redo read while a site catches up, and one atomic addition per 128 page changes. A real stall during a large record is noticed 4 ms per MiB later |

The tester's transactions fill new pages, which 0.5.0 writes in parts, so they already passed. An UPDATE of existing pages still makes one record.
One of 470 MB caused no commit gap above 0.1 s, with or without the fix, so only the unit tests show the difference.

The degradation while one record is shipped and flushed was [fixed later](4.3-large-frame-degrades.md).
