# A seed could erase void redo before its automatic export

**Found by** a model that read the code for other ways in which a repair destroys a last copy.

**Cause.** `seed` and `rejoin` export only what a later cut dropped. They ignored an unfinished export of the site's own forced promotion, and a deposed site no longer tried it.

**Fix.** A deposed site continues that export, and a seed or rewind waits for it, except with `--no-export`.

**Test.** `test_seed_waits_for_the_export_of_a_forced_promotion`.

**Cost.** None.
