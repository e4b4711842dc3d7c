# `seed --discard-data` exported a site that still committed

**Found by** the operations tester, a model: after a false `--sites-off`, the commits that the fork acknowledged during the export were erased.

**Cause.** Only `rejoin` closed the site before the export.

**Fix.** Both commands close a site outside the current epoch with `close_target`, which also voids an earlier export. If the site opens again, its
record's revision changes, and neither the export nor the erasure succeeds.

**Test.** `test_seed_closes_a_forked_primary_before_its_export`.

**Cost.** A forked site stays closed if the export then fails.
