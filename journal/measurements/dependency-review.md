# The code against what it relies on

A model that had not written the code compared each assumption with the source or manual of the dependency. The sources are
Debian 12's source packages and manual pages: etcd 3.4.23, PostgreSQL 15.18, libpg_query 15-4.0.0, liburing 2.3, Linux 6.1.176,
OpenSSL 3.0.20, curl 7.88.1, cpp-httplib 0.11.4 and man-pages 6.03. Paths are relative to each source tree.

## Mismatches

| # | Assumption | Source | What is true | Fix and test |
|---|---|---|---|---|
| 1 | Whoever gets the storage directory's `flock` knows that the previous process writes no more | Linux `include/linux/io_uring.h` (`io_uring_files_cancel`), `io_uring/io_uring.c` (`tctx_inflight`, `io_ring_exit_work`) | An exiting process does not wait for submitted direct writes. A worker ends the ring later, and the lock is free before that | The ring registers the locked descriptor. `RingTest.KeepsDirectoryLockedAfterItsDescriptorIsClosed` |
| 2 | An etcd request ends within its timeout | curl `lib/asyn-thread.c` (`Curl_resolver_kill`), `CURLOPT_QUICK_EXIT.3` | After a timeout libcurl joins its resolver thread. One slow name blocked the client's only thread, and so all lease renewals | `CURLOPT_QUICK_EXIT`. `HttpsClientTest.TimesOutWhileNameResolutionHangs` |
| 3 | A client's TLS keys last as long as its connection | OpenSSL `doc/man3/SSL_key_update.pod`, `ssl/ssl_lib.c`, `ssl/record/rec_layer_s3.c`; RFC 8446 section 5.5, read only as quoted in other projects | AES-GCM allows 2^24.5 records per key, and OpenSSL updates a key only on request | Both sides update after 2^22 records. `TlsTest`. TLS 1.2 has no key update and keeps its keys |
| 4 | A read-only etcd transaction is linearizable | etcd `etcdserver/v3_server.go` (`requestCurrentIndex`); etcd issue 20418 and pull request 21399 | 3.4.23 repeats a ReadIndex under the same identifier, which those threads name as the probable cause of stale reads after a pause | No change was needed; see below |

**1.** A program submitted 400 direct writes of 256 KiB and killed itself while a second process waited for the lock. The device
still had writes in flight when that process got the lock in 15 of 20 runs, and in 0 of 20 with the descriptor registered. The mean
wait for the lock rose from 7 to 64 ms. That virtual disk did not reorder the writes, so no overwritten block was observed.

**4.** Every decision of `control/` is a write that is conditional on what it read, and a snapshot that shows a pending promotion
also shows the final leases. The simulator's store had been stricter than etcd, though: it never answered from an old state and never
ran a hedged transaction twice. It now does both in 30% of the seeds; 2,500 seeds passed.

## Assumptions that hold

| Dependency | Assumption | Source |
|---|---|---|
| etcd | `mod_revision` 0 matches an absent key | `etcdserver/apply.go` (`applyCompare`) |
| | A transaction with a write goes through Raft; a read-only one is not serializable unless it says so | `etcdserver/v3_server.go` (`Txn`) |
| | `succeeded` is omitted when false; the names `targetID` and `peerURLs` | `etcdserver/etcdserverpb/rpc.pb.go` |
| | A trusted CA file alone requires client certificates; the gateway refuses a common name only with `--client-cert-auth` and authentication | `pkg/transport/listener.go`, `embed/serve.go` |
| | Only the leader accepts a transfer. It drops proposals meanwhile, for at most the election timeout of 500 ms, half a lease | `etcdserver/api/v3rpc/maintenance.go`, `raft/raft.go` |
| | `--auto-compaction-retention=10000` counts revisions. Compaction runs every 5 minutes, far within the quota of 2 GiB | `embed/etcd.go`, `etcdserver/api/v3compactor/revision.go`, `etcdserver/quota.go` |
| | The largest record, under 512 KiB, fits a request of 1.5 MiB; the election timeout is at least 5 heartbeats | `embed/config.go` |
| | Without the strict check, a removal is never refused for the health of the others | `etcdserver/server.go` (`mayRemoveMember`) |
| PostgreSQL | The message types, and 10,000 bytes for small messages and the start-up packet. RedoGuard also allows a large CopyFail | `src/backend/tcop/postgres.c` (`SocketBackend`), `src/include/libpq/libpq.h`, `pqcomm.h` |
| | NegotiateProtocolVersion carries the whole version number | `src/backend/postmaster/postmaster.c` |
| | COPY FROM ignores Flush and Sync; CopyFail gives 57014 | `src/backend/commands/copyfromparse.c` |
| | libpq tries the next host after a start-up error with 57P03 | `src/interfaces/libpq/fe-connect.c` |
| | A simple query destroys the unnamed portal; a row limit does not apply to a command without rows | `doc/src/sgml/protocol.sgml` |
| libpg_query | Threads may parse at once. The code that redirects standard error is compiled out, and the library imports neither `dup2` nor `pipe` | `src/pg_query.c`, `src/pg_query_parse.c`, `src/pg_query_internal.h` |
| | Its stack check is inactive, so `check_nesting_depth` must limit recursion. 100,000 chained `+`, `NOT` or casts gave 54001 | `src/postgres/src_backend_tcop_postgres.c` |
| | `standard_conforming_strings` is on | `src/postgres/src_backend_parser_scan.c` |
| Files | `O_DIRECT` alone is not durable, and may fail with EINVAL; `RWF_DSYNC` covers only its own range | `open(2)`, `readv(2)`, Linux `fs/iomap/direct-io.c` |
| | A new name needs an `fsync` of its directory; ENOSPC from `fsync` is a failed flush | `fsync(2)` |
| | One call transfers at most 0x7ffff000 bytes, so a short write must be continued | `write(2)` |
| | `IORING_FSYNC_DATASYNC` is `fdatasync` of the whole file | liburing `man/io_uring_prep_fsync.3` |
| Clock | `CLOCK_BOOTTIME` includes suspension | `clock_getres(2)` |
| OpenSSL | A blocked write is repeated with the same arguments; the thread's error queue is empty before each call | `doc/man3/SSL_write.pod`, `SSL_get_error.pod` |
| curl | With `CURLOPT_NOSIGNAL` the program must ignore SIGPIPE, which `main` does | `CURLOPT_NOSIGNAL.3` |
| cpp-httplib | It verifies the chain and the host, also an IP address, after the handshake | `httplib.h` (`initialize_ssl`) |

## Left as it is

- Internal connections resolve names through Asio, and an etcd member resolves its peers. `docs/operations.md` therefore asks for IP
  addresses or `/etc/hosts`. A failover with a hanging name server was not run.
- A data directory that is created several levels deep is made durable only in its direct parent.
- Not read: the grpc-gateway library, Asio, Boost.Context, Zstandard, toml++ and the JDK's handling of a TLS key update.
