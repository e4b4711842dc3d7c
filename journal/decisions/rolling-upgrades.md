# Rolling upgrades

Each of the last four releases changed the wire version, and so stopped all sites, for 11 s when scripted. The handshake required equal versions, and messages are encoded by field position.

## Where the version lives

| Option | Why not, or why |
|---|---|
| Protocol Buffers for control messages and records | It skips unknown fields. An old coordinator would drop them when it rewrites the record, and an old member would ignore a field that safety depends on. It also means rewriting about 100 types |
| A version negotiated per connection | Clients encode and queue messages before the handshake has finished, and a relay forwards encoded messages between two connections |
| `active_version` in the configuration record, changed with a new epoch | The first plan. Processes learn a record at different times, so one can receive a new field while it still writes the old encoding. Finalizing would also pause commits |
| **Each message states its version, and its receiver adopts it** | Chosen. Whoever holds new data already writes the new version. It uses two reserved bytes of the prefix, and needs nothing of the control plane |

None of the rejected options was built. Finalization is one round of requests in the new version, and an interrupted one completes by itself through ordinary traffic.

Three holes appeared in design and review:

- `init` first activated the newest version. But it may be repeated on a running cluster, where it would have finalized an upgrade without any check. It no longer does.
- A command of release N+2 starts at version N+1, so its first message would finalize a cluster that still runs at N. The handshake therefore requires that *both* sides support the other's active version, not only that the ranges overlap.
- Some stored files treat an unknown version like a torn write. So storage records the version in its own file before it adopts it, and an old release refuses the directory before it reads anything else.

Processes of one site refuse each other unless they are of one release. That keeps programs, plans and the log's messages, which change most often, out of the compatibility promise.

## Keeping it true

The reference encodings are field layouts, not sample bytes: a difference is then readable in a review, and no sample values have to be invented. CMake finds the messages in the headers, so none can be forgotten.
They cannot see two exchanged fields of one size, because C++20 has no field names.

`redoguard_next` recompiles four source files and links them in front of the ordinary libraries, instead of a second build. A test-only field in the production structs was the alternative.

## Commit gaps

One run of the manual's procedures: 2+1+1 instances with TLS on 3 shared cores, memory-backed storage, no link delay, 300 payments/s offered, and a load average near 290 on 32 cores. No acknowledged payment was lost.

| Step | Longest gap |
|---|---|
| No change, for comparison | 61 ms |
| Rotating the secret; the authority with 6 etcd restarts | 61 ms; 244 ms |
| Upgrading c, b and a, with the changes of the synchronous standby | 181, 152 and 114 ms |
| The two switchovers | 803 and 844 ms |
| `upgrade finalize` | 167 ms |
| From 2 to 8 instances: 4 restarts and 6 starts | 2,622 ms |
| 15 s with 8 instances, in which none left | 472 ms |
| Killing the primary | 2,409 ms |

The target for an upgrade is 0.5 s. The switchovers miss it here, and have to be measured on an idle machine. The step that caused the gap of 2.6 s was not identified.

## Eight threads by default

Pages belong to threads by `extent % thread_count`, so the count cannot change later, and `init` now creates 8. With 4 instances at 1,000 payments/s, alternating, on the same busy machine:

| Threads | Cores used by instances and storage | Of which storage |
|---|---|---|
| 4 | 2.03, 2.04, 1.77 | 0.49, 0.49, 0.40 |
| 8 | 2.13, 1.98, 1.92 | 0.54, 0.49, 0.46 |

Latency varied more between runs than between the two. The heartbeats of the unused threads are also durable writes, whose cost on a real disk and at peak rate is unmeasured.
`dev up` cannot add instances, and keeps one thread for each.

## Not done

- An instance that leaves and rejoins repeatedly is a result of CPU starvation, not of 8 instances. With three loaded clusters on 3 shared cores, a primary of 2 instances left 6 times in 80 s, each time because
  "a connection to another instance broke", while leases expired too. Commits stopped for about a minute and then resumed. Why the connections broke was not traced; request timeouts that close them are the first suspect.
- `init` could finalize a database that it has just created.
- An idle client connection still ends at a switchover.
- The simulator has one version for all processes, so mixed versions are tested only with real processes.
