# A `rejoin` made the primary recycle the redo that it needed

**Found by** the operations tester, a model: a rejoin that was interrupted after its page copy could only be finished with a seed.

**Cause.** Between the page copy and the reset of its streams, the site is in the new epoch with the checkpoint of the dropped history. The other sites released redo up to those offsets.

**Fix.** While a site has an unfinished copy, they use the checkpoint of that copy, and release nothing before it has one. This also covers the start of a seed.

**Test.** `test_primary_retains_redo_for_an_interrupted_rewind`.

**Cost.** None.
