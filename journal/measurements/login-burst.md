# 10,000 TLS logins at once

A model ran this with a native client on GnuTLS: ten processes, SCRAM with a role, and a cached salted password. `bench` offered 500 payments/s beside it.
The storage was memory-backed, each instance had two session threads, and other work saturated the host, so each figure is one noisy run.

| Cluster | Seconds until all were logged in: first login; site killed; switchover | Longest gap in payments | Slowest payment | Dropped payments |
|---|---|---|---|---|
| 2 instances per site on 6 cores | 5.6; 10.8; 10.3 | 1.4 s, at the failover | 1.5 s | 0 |
| 1 instance per site on 2 cores | 11.7; 8.4; 10.6 | 1.6 s | 5.4 s | 2,692 |

No payment was lost, and the only new epochs were the two that the run caused. Logins were refused only with 57P03, up to 198 per role change.
On 2 cores, payments fell to about 50/s for 7 s after each role change. Most of that latency was before the send, probably because the connections of `bench` log in behind the burst.

A client on OpenSSL 3.0 needed more CPU time than the server. With it, logins reached the timeout of 10 s together and were repeated, and fewer than 200 sessions were open after 50 s.
The slow client explains at least a part of that. A server that needs over 10 s for the logins that it has accepted may behave alike, which was not shown.

**Tried and dropped.** Each session thread began at most four handshakes per round of its scheduler, and the wait did not count towards the timeout. On 2 cores it changed nothing: 11.9 and 7.9 s, and 2,700 dropped payments.
On 4 cores, the slowest `SELECT 1` of an established session took 132 and 138 ms without it, and 350 and 126 ms with it.
