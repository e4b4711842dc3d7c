# The CPU time of TLS and of session threads

## Problem

TLS libraries took 15% of the servers' CPU time. Debian 12's OpenSSL 3.0 has no AES-GCM with VAES, read one record per system call, and chose AES-256 for clients.

## Options

| Option | Verdict |
|---|---|
| An own record layer on `libipsec-mb` | A reviewer, a model, measured 178 to 133 µs per payment. Rejected as security-critical code |
| A newer OpenSSL | Debian 12 has none |
| **An OpenSSL provider that calls `libipsec-mb`** | Chosen. OpenSSL keeps the handshake, the records and the key updates |
| **AES-128 for clients, reads of 64 and 128 KiB, and one `send` per 64 KiB of a result** | Chosen |

Encrypting and decrypting one record through `SSL_write` and `SSL_read` in memory, in µs of CPU time, on a busy Xeon with AVX-512 (median of three):

| Record size | AES-256, OpenSSL | AES-128, OpenSSL | AES-128, provider |
|---|---|---|---|
| 120 | 3.4 | 3.3 | 2.3 |
| 4,200 | 8.2 | 7.6 | 4.3 |
| 16,384 | 23.8 | 20.9 | 10.3 |

All changes together, in server CPU µs per payment at 100,000/s offered, on 32 virtual AMD EPYC cores with volumes in memory: 166, 170 and 247 before, and 163, 220 and 211 after.
The host was busy in the runs above 200, so the gain there is about 3%, far below the expected 10%. `libipsec-mb` 1.3 uses VAES only with AVX-512; whether that host has it was not recorded.
The larger reads were not measured by themselves.

## Wrong turns

- In the default library context, libpq and libcurl could get the provider's cipher for TLS 1.2, whose record interface it lacks. So it has a private one.
- The header of `libipsec-mb` defines `SHA1` as a macro, which broke OpenSSL's header in a unity build.

## The cached template, not built

[A later attempt](session-threads.md) prefetches instead. A session thread takes 60 µs per payment there. A profile with 1,000 connections had 41% in own code, with no function above 5%. The largest entries are first touches of a connection's memory:
its stack (4.8%), the hash table of prepared statements (3.1%), the input buffer (1.9%) and the portals. So a template should be judged by the cache lines that it avoids, not by instructions:

1. Keep one record per thread for each repeated sequence of prepared statements, with its encoded `ProgramStatement`s and reply bytes. The ordinary path produces it, so the rules exist once.
2. Use it only if the whole round trip has arrived, the session is idle and its prepared statements and variables have the recorded generation. Convert parameters with `precompute_block`.
3. Change no session state before the commit. After any other result than `kCompleted`, process the input on the ordinary path, or hand an unknown outcome to `fail_commit`.

`read-then-write` needed no change: with 400 connections, one run had 20,072/s and a p99 of 14.7 ms. Pipelined small messages, multi-row inserts and COPY were not worked on.
