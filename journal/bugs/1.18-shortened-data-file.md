# `seed` omitted the pages beyond a shortened data file

**Found by** the storage and operations testers, both models: `seed` exited with 0, the copy counted as ready, and reads of it failed. The backup tester, a model, found the same in `backup`.

**Cause.** The highest page came from the sizes of the data files, so nothing asked for the pages that a file had lost.

**Fix.** The page limit also covers the page SCN index. Those pages then read as damaged, and `seed` refuses before it erases its target.

**Test.** `test_seed_refuses_a_primary_with_a_shortened_data_file`. The case of `backup` has no test of its own.
