# A peer could not ship for an instance while it needed the receiver itself

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | No instance of the primary reached the standby's storage, and one reached none of its instances either. Commits on shared rows stopped for as long as both faults lasted |
| Cause | A peer's relay always connected to the standby's storage, also while that peer shipped through the receiver |
| Fix | A shipper that uses the receiver tells the relay of its own instance, which then connects through the receiver too. The new message never leaves its process, so the wire version stays |
| Test | `PeerWithARouteThroughTheReceiverShipsForAMemberWithoutAStandbyLink` fails without it |
| Cost | When an instance changes to or from the receiver's route, the peers that ship through it connect again |
