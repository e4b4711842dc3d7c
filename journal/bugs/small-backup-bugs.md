# Four small bugs of backup and restore

**Found by** a model's independent test of 0.7.0; the first two only by reading.

| Bug | Fix | Test |
|---|---|---|
| The backup credentials could release or replace the hold of a seed or an export | They release only the holds of backup directories, and store only those and the two kinds that a backup's checks use | `ProtectsTheHoldsOfSeedsAndExports` |
| A restore started in the oldest cluster version, whatever its data had | From version 7 on the catalog stores the version. A restore adopts it only after it has found the target empty, because its next message would finalize an upgrade | `CatalogKeepsAClusterVersionThatThisReleaseSupports` |
| `--to-scn 0100` restored to SCN 64, and `-1` wrapped | Every integer option is decimal | `test_integer_must_be_decimal`, `test_restore_uses_the_intact_blocks_of_a_copy` |
| `clone` and `restore --test` refused a copy whose catalog was newer than its files | The default target is the last SCN that `--list` shows | `test_restore_uses_the_intact_blocks_of_a_copy` |
