# A benchmark setting for 120,000 payments/s

## Problem

Three sites write 1.4 GB/s at the target. One virtual disk falls to about 330 MB/s after 14 GB, and tmpfs had a p99 near 20 ms at 40,000/s.
My explanation for tmpfs, from its locking and not from a trace: `fallocate` holds the redo file's lock while it allocates and clears a 32 MiB segment, and all streams share that file.

## Options

| Option | Why not |
|---|---|
| `null_blk` or a RAM disk with ext4 | The kernels of the test machines have neither |
| A loop device on a preallocated tmpfs file | Needs root, and has no setting for a minimum latency. Not measured |
| A preloaded library under the unchanged program | It would have to rewrite io_uring submissions |
| **`Disk` in memory, linked in as the faulty disk is** | Chosen. It lacks the cost of the file system and the block layer, and its data ends with the process |

An earlier version gets the same volume by copying `src/testing/memory_volume` into its tree.

## The volume's own tail

From the submission of a durable write to its callback on the storage loop, sites a and b, 32 virtual cores:

| Load | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| 5,000 payments/s beside lookups | 0.20 to 0.30 | 0.45 to 2.3 | 1.7 to 4.2 |
| 80,000/s | 0.25 to 0.45 | 1.9 to 3.7 | 3.9 to 6.6 |

The model's part is 0.1 ms and the transfer. The rest is the wait of the volume's thread for a core and for a busy storage loop, and page writes ahead in the queue.

## The client

| Change | Result |
|---|---|
| Read-ahead in the TLS of `bench` | One `recv` per reply instead of two; not timed alone |
| The servers' AES-GCM | 52 µs per payment at 90,000/s before, 47 at 80,000/s and 36 at 115,000/s after; other runs, so only a hint |
| One load thread per 20,000/s instead of 45,000/s | Four threads were saturated at 95,000/s, which I first took for a limit of the servers |

The client still takes 4 cores at the target and the proxy 1.3, mostly in loopback TCP, which includes the receiver's side. The proxy is unchanged: two copies are 23% of its kernel time and its spinning 10% of all.
