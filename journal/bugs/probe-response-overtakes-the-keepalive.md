# On starved cores, an instance left because "a connection to another instance broke"

**Found by** a model during [rolling upgrades](../decisions/rolling-upgrades.md#not-done): a primary of two instances lost one 6 times in 80 s. It recurred once, without any fault, in `test_instance_with_a_stalled_loop_is_evicted_and_returns` at a load average of 500.

**Cause**, by reading. After 300 ms of silence an instance probes its peer on a new connection. The peer answers and sends a keepalive on the old one, and 300 ms of further silence prove that connection broken.
But a new connection schedules its output when it is accepted, so the response was written before the keepalive. That write wakes the prober, and a peer that was silent for lack of CPU time can then lose its core for as long again.

**Fix.** The prober sends a second request after the first response, and counts the silence from the second response. That comes from a later iteration, so the keepalive has been written.

**Cost.** One more round trip inside the site until a connection that drops everything is found.

**Test.** `PauseBetweenTheProbeResponseAndTheKeepaliveIsNoMessageLoss` fails without it. On real processes the bug is too rare to show the fix: 16 restarts beside 16 to 30 busy loops did not cause it.
