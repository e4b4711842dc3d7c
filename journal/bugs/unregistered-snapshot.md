# A pause of the reader lost a young snapshot

**Found by** the storage tester, a model. A transaction got 72000 if its instance was paused or cut off in its first 0.2 s, while the site applied more changes than the history holds. Release 0.5.0 only documented it.

**Cause.** Readers registered a snapshot after 100 to 200 ms, to spare short reads a message. Reading found a second way: a registration expired 10 s after its connection had closed, which an instance
of a standby does when it loses its storage.

**Fix.** A transaction gets its commit point only after the applier has registered it. The applier itself now hides a snapshot from its workers for 100 ms. On a standby it keeps a registration until
that instance subscribes again.

**Tests.** `SurvivesAPartitionOfItsReaderRightAfterItsStart` and `test_snapshot_survives_a_pause_of_its_instance_right_after_its_start`.

**Cost.** The first read at each commit point waits for one round trip to the applier; this was not timed. New reads wait during a handoff even if their pages are cached. A standby's instance that dies during a read
holds old versions and values until it restarts, for at most 4 hours and only while space is ample. The subscription has three new fields and a response.

**Rejected.** Keeping every commit point that a silent reader may have used would archive hundreds of snapshots at each pause. Sending the registration without waiting only narrows the window.
