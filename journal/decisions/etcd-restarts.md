# When a restarted etcd member may vote

## Problem

Version 0.3.0 replaced every restarted member while the others had a majority, and otherwise trusted its disk. Scripts on real processes
showed four faults.

- A member on an old disk and a member that had been cut off formed a majority. The configuration record went back, and 20 of 20
  acknowledged commits disappeared.
- The primary site was lost between a member's removal and its addition. The two other sites then had no majority.
- etcd failed to start after the launcher had discarded intact data, with the same result.
- A member at a new address became a fourth voter that could not start, so two running members were no majority.

The first fault asks for more suspicion and the next two for less. In all three, one running member and one restarted member reach each
other, and the third is missing. Only the age of the restarted disk differs.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Evidence that a disk is current | Verdict |
|---|---|
| Only a majority of the others | Safe, but a process restart would prevent a takeover, and a whole cluster could not restart |
| The running peer was the leader when the member went silent | Unsound. The peer cannot tell a crash from a partition, behind which the member may have committed more with the third |
| Inode numbers and change times | Misses a restore in place and a file system rollback |
| A periodic note of the log's end, in memory | Misses a copy from the last period |
| The log's end, written to memory after etcd has exited | Chosen. Exact, and needs no peer. It does not survive a reboot |
| All members answer, and start together | Two old members could elect each other before the current one is heard |
| All members answer, and start one at a time, the newest log first | Chosen for a restart without exit records |

A reboot of one machine while another member is lost remains undecidable, so it needs the operator's `--members-off`.

A disk that is shown to be old could be kept: after a leader transfer, which resets the leader's match index, it is an ordinary lagging
follower. It is replaced instead, because a copy of a running member may also be inconsistent in ways that its log does not show.

## What the launcher relies on

Read in the source of etcd 3.4.23, and run on that version. For 3.5 only the presence of `/debug/vars` was checked, in the source; no build of it was
available. Later versions are refused.

| Behavior | Source |
|---|---|
| The client port answers only after the member has published itself through a majority; `/members` on the peer port answers at once | `embed/serve.go`, `etcdserver/api/etcdhttp/peer.go` |
| `/debug/vars` has the leader's match index of each member | `etcdserver/raft.go`, `raft/status.go` |
| The stream of a removed member is refused with status 410 | `etcdserver/api/rafthttp/http.go` |
| A learner is promoted only with 90% of the leader's index | `etcdserver/server.go` (`isLearnerReady`) |
| The framing and the chained checksum of the log | `wal/decoder.go` |

## Wrong guesses

- `--bootstrap` was first ignored only if a peer knew that the member had run. After the launcher had removed that entry, no peer knew it,
  and it started as a new cluster. Now every running peer must list the member as one that has never run.
- The newest waiting log could be a copy from before its member's replacement. That etcd exited as a removed member, and the others kept
  waiting for it. A random restart loop found this in its fifth round with five members. A peer's membership cannot decide it, because the
  peer may be the outdated one, so the launcher asks for the removal itself.
- The monitor first waited for the learner's own status before promoting it. With a log long enough to have a snapshot, that took 6.2 to 6.3 s in
  three replacements, probably because the snapshot covers the entry that the learner waits for. Asking the peers, four took 0.8 to 1.3 s.

## Measurements

The restart loop gave a random subset of the members a crash, a power loss, an old copy or an empty disk, and left at least one current disk
and a majority of valid member identifiers. After the repairs, 15 rounds with three members and 17 with five kept the last write. All members
served again after 0.7 to 9.3 s, on a machine that other builds were using.
