# A bulk UPDATE ended snapshots

**Found by** four testers, all models. One large UPDATE gave 72000 to open transactions and to new lookups, on all sites.

**Cause.** Apply overwrote the ring of before-images without waiting for the copies on disk, and a snapshot is registered only after up to 200 ms.

**Fix.** A worker waits once a needed before-image is five eighths of the ring old. With readers, it also keeps those of the last 300 ms. The commit point before a large record is archived like a
registered snapshot.

**Tests.** `BulkChangeTest`.

**Failed attempt.** Waiting alone lost a few pages with a small cache, because loading a page applies its buffered changes, also for the archiver. The history therefore continues in a further ring
instead of overwriting a needed entry.

**Cost.** Such an overflow takes up to four more rings of memory. A large record writes the old version of each changed page to disk, even without a reader. With readers, before-images are limited to about half of `cache_size` per second.
