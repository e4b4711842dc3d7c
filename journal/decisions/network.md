# Network threads and the link proxy

All figures are from the 32-core development VM on loopback, one run each, while other work used about a third of the
cores. `network_benchmark` produces the first two tables. Waking an idle core costs about 40 to 50 µs here, and that, not
CPU time, sets every latency below.

## Who does a loop's socket I/O

The writer's thread is expected to be the bottleneck, and it sends every frame to several processes. A commit also crosses
about eight hops, so each added thread switch shows in its latency. One choice cannot serve both, so both paths exist.

| Path | Round trip of 64 bytes, p50 | 8 KiB messages | 300 KiB messages | CPU of the sending loop at 300 KiB |
|---|---|---|---|---|
| Same process, no socket | 77 µs | 650,000/s | by reference | 37% |
| The loop does its own I/O | 95 µs | 400,000/s | 2,850 MB/s | 99% |
| A network thread does it | 158 µs | 298,000/s | 2,520 MB/s | 4% |

Only the writer's sockets are offloaded. It pays one switch for each message that it receives, and none for a small one that
it sends while it uses less than 35% of a core. Moving sockets between the two modes at run time would save the remaining
switch when idle; it was not tried.

## What TLS costs

TLS 1.3 with AES-128-GCM, one connection, the loop doing its own I/O:

| | Round trip | 8 KiB messages | 300 KiB messages |
|---|---|---|---|
| Plaintext | 95 µs | 3,280 MB/s | 2,850 MB/s |
| `asio::ssl::stream` | 107 µs | 363 MB/s | 709 MB/s |
| With `TlsEncryptor` | 113 µs | 430 MB/s | 833 MB/s |

`asio::ssl::stream` makes a record and a system call per buffer. Batching the writes was expected to double the rate and gained
18%. The profile then showed the receiver as the limit: asio reads 17 KB per system call, and the benchmark answers each read.
The cipher alone runs at 3,970 MB/s (`openssl speed`). The next steps would be a read path without asio, or kernel TLS.

## Version 0.4.0: epoll instead of asio

The log loop now does its own socket I/O, so the network threads of the first section are deleted. What remained was asio's cost per message, read from its source:
a read that fails with EAGAIN after each successful one, a further pass through `epoll_wait` for each posted handler, and two copies of all TLS input.
The loops now call `epoll_wait` themselves. asio remains for connecting, accepting and the handshake, on one thread per process.

Three alternating runs of `network_benchmark` at a load average of 26 to 28. Cells are messages per second, and in parentheses the sender's CPU time per message in µs.

| Path | asio | epoll |
|---|---|---|
| Socket, 64 bytes, one in flight | 24,616 (18); 9,866 (39); 25,228 (19) | 37,901 (13); 36,347 (14); 9,597 (40) |
| Socket, 8 KiB | 177,283 (3.7); 267,472 (1.8); 212,406 (4.4) | 352,333 (1.5); 237,568 (2.2); 263,169 (3.6) |
| Socket, 300 KiB | 6,368; 5,678; 5,148 | 6,962; 4,951; 5,809 |
| TLS, 8 KiB | 31,735 (26); 22,049 (23); 38,495 (25) | 37,941 (11); 63,140 (13); 69,952 (14) |
| TLS, 300 KiB | 1,318; 1,242; 1,647 | 1,293; 1,817; 2,202 |

The first row has two modes, probably by whether both threads shared a core. In the fast one a message costs 28% less; in the slow one the wake-up hides the gain.
Plaintext bulk data gained nothing measurable, because it is the kernel's copy. With TLS, 44% of the samples are now in libcrypto, 43% in the kernel and 9% in libc, mostly copies.

Not built:

- **One copy for TLS output.** OpenSSL copies the plaintext into its record, and we copy the record into the batch. Avoiding the second copy costs a system call per 16 KiB. This kernel has no TLS offload.
- **Vectored payloads.** The only joined payload on the commit path was the receiver's append, which [direct shipping](flow-control.md) removed.

With one thread per pair of sites, two proxies carried 450 MB/s each at 66 to 72% of a core. The median round trips were 2.24 and 31.97 ms in one run, and 5.76 and 30.40 ms
in another under `perf`, both at a load average near 40 without dedicated cores.

## Telling the proxy who is talking

A link condition applies to a pair of processes. A port for each pair would take over a hundred ports per cluster. Instead each
source has its own address in 127.77.0.0/16, with the target's port.

etcd members all dial one advertised URL, so the proxy looks up the owner of the client's socket. The first version read
`/proc/net/tcp`. That worked on a quiet machine and failed once parallel tests had left 69,000 sockets in TIME_WAIT: every
accept took tens of milliseconds, etcd's retries queued behind it, and all new cross-site connections stalled for 10 to 60 s.
One `sock_diag` lookup replaced it; the slowest etcd test went from a failure after 75 s to 11 s.

## Accuracy of the delay

One-byte ping-pong through `dev proxy --rtt 2ms`. A direct connection takes 86 to 88 µs, so the ideal is 2,087 µs.

| Version | p50 idle | p50 beside 1,200 MB/s |
|---|---|---|
| Timestamp after the read, plain timer | 2,438 µs | 2,410 µs |
| Kernel receive timestamp, timer set early, short spin | 2,210 µs | 2,207 µs |

The first version added two wake-ups in each direction to the configured delay, which is 12% of the commit latency target.
The two changes were measured only together. The proxy never delivers early. It copies each byte in and out, and used 2.2 s of
CPU for 2 s of ping-pong plus 2 s at 1,200 MB/s. `splice` was not tried.

## etcd

`--client-cert-auth` makes etcd 3.4 log "ignoring common name" for every gateway request. Removing the common name from the
certificate did not help. `--trusted-ca-file` alone already requires a client certificate, which a test confirms.

A member that rejoined a cluster less than a few seconds old exited with "incompatible with current running cluster", because
the cluster version was still undecided. The launcher now waits for it.
