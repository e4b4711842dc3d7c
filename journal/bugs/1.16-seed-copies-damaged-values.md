# `seed` copied damaged values

**Found by** the storage and operations testers, both models: two seeds spread one flipped bit to all sites. The backup tester, a model, found that a backup kept damage in a frame that crossed a batch boundary.

**Cause.** Segments were copied as raw bytes. The backup verified frames, but only warned if it could not replace one.

**Fix.** Before a seed, the primary verifies and repairs every value that a row references, and the seed is refused if one stays damaged. The copy also verifies each frame. A backup
stores a frame only once it has all of it, compares partly deleted frames with another site, and fails for a referenced value that no site has.

**Test.** `test_seed_repairs_a_damaged_value_of_the_primary` and `test_copies_fail_only_while_a_row_references_a_lost_value`.

**Cost.** Each `seed` command, also a dry run or a resumed one, first scans the primary's tables and has it read all values. A row whose value no site has must be deleted before a seed or a new copy of its segment succeeds.

Frame checksums alone are not enough: a frame that lies partly in a deleted segment cannot be verified, and damage that no row references would block every seed.
