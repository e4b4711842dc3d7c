# Deterministic simulator

## Problem

Process tests reach a few dozen fault combinations and cannot repeat a race. The promises have to hold for overlapping faults
in the middle of role changes.

## Choices

- **The production classes on a simulated `Runtime`, `Disk` and `ConfigurationStore`**, with the production operator procedures.
  The simulated operator repairs a site only as the status text advises, so wrong advice is a failure too.
- **A checker that sees only clients.** Rows carry account versions, so the final rows give the order of changes without redo.
- **Load in bursts around faults**, and periodic timers 2 to 4 times slower than in production. The first version took 0.17 s
  of CPU per seed. With heavier workloads and more faults it took 0.33 s on the loaded machine, which misses the goal of 0.2 s.
  The profile is flat; no function has more than about 5%.
- **One child process per seed**, so that a failed check or an endless loop is one failed seed.
- **Scripted regression tests instead of seed numbers.** Any change to messages or timers reorders the random draws.

## Runs

The continuous run covered 32,400 seeds on ten successive commits: 236,822 simulated seconds and 11,016,299 commits. Five seeds
failed, all among the first 14,160; the last 18,240 passed. Two of the five were findings 2 and 3. Finding 1 came from an
earlier batch of 1,500 seeds. Sixty seeds ran under AddressSanitizer and UndefinedBehaviorSanitizer without a report.

All 11 mutations are detected. `recompute-cut` is the rarest: its test searches for 49 to 59 s on two jobs, the others for 5 s
or less.

## Findings in the system

| # | Symptom | Root cause | Fix |
|---|---|---|---|
| 1 | Standbys served rows that did not survive, and refused the primary's redo for ever | A primary with an old disk compared itself with the standby's durable tails while newer frames were still on their way. It then wrote a second history in the same epoch | A restarted primary closes the other sites, compares final tails and begins a new epoch |
| 2 | A read on a new primary missed acknowledged commits | The instance reported read-write mode before its writer thread had left the standby state | The mode waits for the writer |
| 3 | A standby returned a payment without its balance change, although all data files were right | A forced return to a deposed site replaced earlier cuts, and the snapshot reader kept its cache | The reader resets when an earlier cut changes |
| 4 | No site could be promoted after a new primary was destroyed while the others were deposed | A rejoin needs an open primary | A deposed site can be promoted with `--accept-data-loss` |

Finding 2 needed a fault that stalls one thread of a process; pausing whole processes had not shown it.

## Wrong guesses in the simulator

- A scan's result also held the keys of failed lookups, so the checker counted them as visible.
- The checker expected a payment's SCN to exceed every snapshot that lacked it. A primary's snapshot can lie beyond the later cut,
  and the next epoch reuses those SCNs. The read revealed only protected pages, so this was first allowed. That was wrong: the
  checker on real processes refused the same history (a read at SCN 10226, then a commit at 10216 after a lossless failover). A new
  epoch now starts 2^32 above the cut, and the check is strict again.
- The epoch of an acknowledgement was taken from the instance's own last append. An instance with stalled appends can still
  answer a forwarded commit, so it now comes from the site.
- The operator forced a second promotion while a site promoted with `--sites-off` was unreachable, and the commits of the second
  were dropped. The sites that were off now return only while they can reach the survivor.
- A seed cannot finish under heavy load with 4 MiB of retained redo. The load now stops after 20 s of recovery.
- `write-unprotected-page` broke no client promise in 300 seeds, because a rewind repairs it. The simulator now also requires that
  a rejoin after lossless promotions copies no page.
- The first scripts for findings 1 and 3 passed on the faulty code, and were reworked until they failed there.
