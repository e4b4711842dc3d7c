# A transaction that started after the applier's crash got 72000

| | |
|---|---|
| Found by | The history tester, a model |
| Symptom | The applier died during a bulk UPDATE. A scan that began 20 ms later failed |
| Cause | The successor registered the reader's last commit point before it had one of its own, although the stored pages were newer. Reading found a second way: a new transaction shared a registration of the dead applier |
| Fix | An applier registers no new snapshot before its first commit point. A reader shares no registration once its subscription has closed |
| Test | `SnapshotDuringAHandoffStartsAtTheFirstCommitPointOfTheSuccessor` |
| Cost | New reads wait for the successor's first commit point, even if their pages are cached |
