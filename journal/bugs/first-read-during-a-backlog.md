# The first read during the apply of a backlog got 72000

| | |
|---|---|
| Found by | A tester from reading, and confirmed by the history tester; both are models |
| Symptom | With `cache_size=16MiB`, the first read of an idle standby failed in 6 of 8 attempts while it applied a backlog of small records |
| Cause | A first reader starts at the commit point. A worker could be 16 MiB of redo beyond it, with a ring of 1 MiB |
| Fix | The merge estimates the before-images of each batch per worker. A batch ends at an eighth of the ring, and none starts while the unpublished ones exceed three eighths |
| Test | `FirstReaderKeepsTheCommitPointOfABacklogOfSmallRecords`, with changes and with formats |
| Cost | Small caches get smaller batches. The merge computes one more sum per change. This was not timed |

The estimate omits the before-images of buffered changes, which a worker saves when it loads their page.

Rejected: holding the commit point as before a large record. Every backlog would then write old versions to disk without a reader.
