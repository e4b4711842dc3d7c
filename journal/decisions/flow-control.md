# Flow control and direct shipping

## Problem

In version 0.3.0, probes shared a connection with redo, and each route change sent up to 64 MiB again. A busy link therefore looked late, and the retransmission made the next link
late. A standby never caught up over a link with twice the needed bandwidth, and a healthy cluster on separate machines fell from 9,400 to 800 payments/s. All redo also passed through
the receiver's machine, whose link to storage carries 175 MB/s there: about 45,000 payments/s.

All figures below are from one machine at a load average of 25 to 70, with data in memory. They compare designs and are not rates that the product reaches. Nothing was run on separate machines.

## Where redo arrives

| Option | Result |
|---|---|
| At the receiver, which appends it to storage (0.3.0) | Commit p50 8.25, 8.25 and 8.41 ms with 3 ms between b's instances and its storage |
| At the storage process, with the receiver's tokens | **Chosen.** 4.84, 4.41 and 4.20 ms |

**Wrong guess:** that it would save CPU time on one machine. At 10,000 payments/s, b's receiver and storage loops used 44, 72 and 92 µs per payment before, and 70, 70 and 69 after.
At that rate the time goes to wake-ups, and the acknowledgements only moved from one loop to the other. Site c's disk threads went from 5 to 14 µs, because appends were no longer joined; the group commit in storage, which came later, has that job now.

It also removed code. The target of a route no longer moves with the receiver role, so a relay only joins two connections. Relayed messages, their acknowledgements, the attempt numbers that detected their loss, and the gossip of link delays are gone.

## When a link is late

| Option | Result |
|---|---|
| Compare the own round trip with what peers last reported (0.3.0) | A stall of the standby looks like a late link until the next report. 134 to 168 route changes after one COPY of 30 MB |
| Probe all routes at once, and change only to one that keeps winning | **Chosen.** 2 changes in that test; the slow period fell from 38 s to 5.3 s |
| The same, with one proxy thread per pair of sites | No change during 5 s of light load and 6 s with both links saturated |

The remaining changes of the second row were probably true: the development proxy spread connections over five threads, and one that waited for a core delayed only some links.
At three onsets of a link that was 300 ms late, the slowest payment took 28, 25 and 26 ms. Version 0.3.0 measured 19 ms with a smaller margin.

A link that is slow but delivers is kept, even if a peer's is faster. Finding that out would need trial traffic on the other route.

## The window

The test is three shippers that catch up through one unlimited first-in, first-out queue of 20 MiB/s with a round trip of 30 ms, in the simulated network.

| How the round trip of the empty link is found | Longest queue |
|---|---|
| Each shipper drains its own bytes when it sees a queue | 306 ms: each measures the queue of the other two, and adds its own share |
| All drain together, by the standby's clock; a smaller share | 203 ms: the first to finish refills the queue before the others measure |
| Each then waits for one small chunk | 168 ms: that chunk can still be behind another shipper's last ones |
| Two small chunks, and the probes count as samples | **Chosen.** Under 100 ms, at more than 95% of the bandwidth |

Never measuring again was rejected on paper: a path that grows from 2 to 60 ms would look like a queue forever, and the window would shrink to a few MB/s.
On real processes, a standby that was 15 s behind 5.1 MiB/s of redo caught up over 10 MiB/s in 17 s, polled every 2 s; the ideal is 15.6 s.

### A late link under light load

In `LateOriginDelaysOnlyItsOwnPayments`, one link is 300 ms late and carries about 120 KB. Its payments took 306 ms until the shipper took the delay for a queue
and drained the link, and then 1,183 ms: four round trips. The test's limit was first raised from 1 s to 2.5 s, which hid this; it is 1 s again.

| Option | Result |
|---|---|
| Omit the second measuring chunk | Not built: three round trips, and the table above shows its longer queue |
| No drain while the delay is constant and less than half of the window is in use | The overloaded link's latency rose to 1,318 ms, above its test's 1 s. A sender that the backlog limit holds probably has a constant queue too |
| The same, but only below three quarters of the lowest backlog limit | **Chosen.** Both tests pass. A sender with more than 192 KiB in flight still pays the four round trips once |

## Admission

200 clients insert 512 KiB each over 4 MiB/s, which allows 8 per second.

| Credit | Outcomes |
|---|---|
| None (0.3.0) | 52 to 75% unknown |
| One credit for all redo | 1 commit and 1,000 refusals. Values of waiting requests took each freed byte, and no program ran |
| Separate credits for values and records | **Chosen.** 7.5 commits per second and no unknown outcome |
