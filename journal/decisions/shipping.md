# Shipping, assistance and the barrier

## Finding the receiver

Asking the standby who its receiver is needs a timeout, and any timeout is wrong for either a paused receiver or a link that is
300 ms late. Instead each primary instance keeps a connection to every standby instance, and a new receiver announces itself by
acknowledging. The cost is three idle connections per instance, probed every 50 ms.

## Retransmission

A timer ("no progress, send again") would resend a 1 GiB frame while it is still on its way. The receiver instead reports the
attempt whose offset lay beyond its tail, and an empty message every 20 ms exposes a lost last frame. This works unchanged
through a relay. Connections are replaced after 3 s of silence, not after a slow probe, for the same reason.

## Assistance

| Option | Verdict |
|---|---|
| A peer notices the late thread and reads it from storage | Adds a read to each commit, and needs the peers to agree on who assists |
| The late instance hands its frames to a peer that relays them | Chosen. The decision is local, and frames come from memory |

A paused instance cannot ask for help, but it is evicted and its thread adopted. Acknowledgements count from one route at a time,
because those on a link that is seconds late can name a receiver that has since been replaced. These options were compared on
paper only.

At first an instance changed its assistant whenever one probe of that assistant was late. With three sites on 2 cores, an instance
behind a 300 ms link changed it twice in 3 s, and each change sends the unacknowledged frames again. An assistant must now
stay late for 500 ms.

## The barrier

The receiver computes it, since it is the one place that must withhold protection and that knows when its storage restarted. Two
mistakes were found while reasoning it through:

- A clock report that was delayed on a late link could predate the standby's restart. Reports now name the receiver's token.
- A reported clock can include a record that a crash of the whole primary then loses, so the watermark would never reach it. The
  lowest report of each thread counts.
