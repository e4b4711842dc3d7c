# TLS handshakes kept etcd without a leader

**Found by** the work on [5.12](5.12-etcd-congestion.md), which left it untraced.

**Symptom.** With the tests' cluster and 3 busy loops on one core, the faults of `test_12_etcd_member_with_replaced_disk_does_not_restore_an_old_primary` stopped commits for over 40 s after the links had returned.
In one such run the two remaining members reached term 31, and the follower received no entry.

**Cause.** A member without a leader holds a request for 6 s. Each instance aborted its up to 8 requests per member after 3 s, which closes their connections, and opened new ones. One member logged 461 aborted requests.
It used its whole share of the core, a vote took longer than the election timeout, and so the state sustained itself.

**Fix.** Each request has a `Grpc-Timeout` of at least 1.5 s. etcd's gateway then answers with an error, and the connection stays open.

| Runs on a busy machine | Count | Seconds until a commit |
|---|---|---|
| Before | 15 | 11 to 37 in nine, and over 50 in six |
| After | 13 | 3 to 14 |

The rest is the replacement itself, on a cluster with less CPU time than it uses when idle. The launcher's own requests still take a handshake each.

**Rejected.** An HTTP timeout above 6 s keeps the connections too, but a lost request would occupy its connection twice as long.

**Test.** `test_member_without_a_leader_gets_no_new_connections` fails without it.

**Cost.** An answer after more than 1.5 s no longer counts as latency for hedging.
