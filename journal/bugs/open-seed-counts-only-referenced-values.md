# A seed erases a site and then runs out of space (open)

**Found by** a tester, a model: large values filled a standby's volume, a `DELETE` removed them, and an open transaction on the primary delayed the deletion of their segments. `seed --discard-data` erased the standby and failed with `no space for a segment`.
No commit is lost, and a seed succeeds once the primary has deleted the segments.

**Cause.** `check_seed_space` counts the granules that rows reference now, but the seed copies every segment that the source stores.

**No fix was built.** These were considered by reading.

| Option | Why it was rejected |
|---|---|
| Count all stored segments | The source retains redo for the lagging target until that is erased, so the refusal would [never end](full-volume-dead-ends.md) |
| Count only the segments before the retained redo | The values that have filled the target are in the redo that is retained for it |
| Count those that no release has covered | Storage does not report them, so it needs a new message |
| Copy only referenced segments | The seed would need the collector's rules for the reference horizon and for the checkpoint, and an error would lose values |

**Test.** `test_seed_keeps_a_site_on_which_the_segments_of_deleted_values_do_not_fit` is the expected failure.
