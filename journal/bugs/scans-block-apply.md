# Repeated scans stopped apply

| | |
|---|---|
| Found by | A model that read the applier for the cause of one stall of 20 s in scenario 19 |
| Symptom | With `cache_size=8MiB`, four clients scanned 40,000 rows on the synchronous standby while another updated random rows. Commits fell from 75/s to none, and for several seconds a fifth to all of the scans got 72000 |
| Cause | A clean page is evicted without its buffered changes, and each load saves their before-images again. So the ring stayed full of young entries. Apply waited for it, and so did the merges that would have emptied the buffer |
| Fix | While the ring is full, a loaded page is merged, and due pages are written. The same load now has about 68 commits/s and no error |
| Test | `RepeatedScansOfBufferedPagesDoNotBlockApply` |
| Cost | Such pages can be written more than once per period |

The stall of scenario 19 did not recur in 25 runs without this fix, so this is only its probable cause. The [limit of unpublished batches](first-read-during-a-backlog.md) was suspected, but it
always admits a batch when none is pending.
