# Frames of a dropped history stopped apply and reached a healthy standby

**Found by** a model's independent test of 0.7.0. A rejoined site lost the writes over its dropped tail. The old frames were valid and continued the checksum chain of the cut, so the site reported damage at an
offset where no other site has a frame. As a primary it shipped them to a lagging standby, which never caught up.

**Cause.** Only `verify` compared a frame's epoch and offset with the cuts.

**Fix.** The frame scanner and the validation of appends use the same comparison, so the damage begins at the cut and is repaired from there. A closed or empty site is exempt, because it gets the cuts before its truncation.

**Forks with the current epoch's number** were found by reading. Their SCNs tell them apart: a frame of the current epoch is at least at the start SCN in the record's version, and at most at the SCN of a later position of its stream.
I had first rejected such a bound, because it seemed to need a fixed upper limit, which a long epoch would pass. Epochs of early releases have low versions, and so no lower bound. `verify`, seeds and backups check the references into such frames instead.

**Forks with the number of an ended epoch** were covered later, if their SCNs are higher: no frame of that epoch is above the last SCN of its cut. `RepairsFramesWithTheNumberOfAnEndedEpoch` failed without that bound.
On real processes, with seven frames of such a fork written over a site's redo, `redo dump` exited with 0 and printed none of 60 commits. It now prints all.

**Not covered.** Both cases are expected failures of `DroppedForkTest`.

| Case | Option | Why it was rejected |
|---|---|---|
| Lower SCNs than an ended epoch | Store the start SCN in the cut | Records of cluster version 7 exist without it, so it needs version 8 |
| | Derive it from the cut's last SCN | An epoch can pass any number of multiples of `kEpochScnGap`, and a wrong bound makes intact frames corrupt on every site |
| Two lossless promotions without etcd from one record get the same start SCN | Add the target's index to it | The start SCN is also the record's version, which the choice between forks compares. It also would not separate two promotions of one site |
| Both | Follow the checksum chain up to a known position | Each read would scan up to the next boundary, and segments before the retained redo have no known position |

**Tests.** `CorruptionRepairTest.RepairsAndRefusesFramesOfADroppedHistory`, `DroppedForkTest` and `ChecksTheReferencesIntoFramesOfAForkWithTheSameEpochNumber`.

**Cost.** One binary search of the cuts per frame.
