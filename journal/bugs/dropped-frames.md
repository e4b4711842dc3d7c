# Frames of a dropped history stopped apply and reached a healthy standby

**Found by** a model's independent test of 0.7.0. A rejoined site lost the writes over its dropped tail. The old frames were valid and continued the checksum chain of the cut, so the site reported damage at an
offset where no other site has a frame. As a primary it shipped them to a lagging standby, which never caught up.

**Cause.** Only `verify` compared a frame's epoch and offset with the cuts.

**Fix.** The frame scanner and the validation of appends use the same comparison, so the damage begins at the cut and is repaired from there. A closed or empty site is exempt, because it gets the cuts before its truncation.

**Not covered.** Frames of a fork that has the number of the current epoch. A bound on their SCNs would tell only the forks with a lower start SCN, and epochs of early releases do not keep such a bound.

**Tests.** `CorruptionRepairTest.RepairsAndRefusesFramesOfADroppedHistory`.

**Cost.** One binary search of the cuts per frame.
