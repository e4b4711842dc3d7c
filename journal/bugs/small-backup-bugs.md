# Four small bugs of backup and restore

**Found by** a model's independent test of 0.7.0; the first two only by reading.

| Bug | Fix | Test |
|---|---|---|
| The backup credentials could release or replace the hold of a seed or an export | They release only the holds of backup directories, and store only those and the two kinds that a backup's checks use | `ProtectsTheHoldsOfSeedsAndExports` |
| A restore started in the oldest cluster version, whatever its data had | Like `init`, it activates the newest. From version 7 on the catalog stores the version, so that an earlier release refuses the backup | `test_restore_keeps_the_cluster_version`, `CatalogKeepsAClusterVersionThatThisReleaseSupports` |
| `--to-scn 0100` restored to SCN 64, and `-1` wrapped | Every integer option is decimal | `test_integer_must_be_decimal`, `test_restore_uses_the_intact_blocks_of_a_copy` |
| `clone` and `restore --test` refused a copy whose catalog was newer than its files | The default target is the last SCN that `--list` shows | `test_restore_uses_the_intact_blocks_of_a_copy` |

**A regression.** My first fix raised the catalog's version as soon as an upgrade was finalized. A model's test of that fix showed that this took away the way back: 0.7.0 refused even what it had archived itself. The version now rises only when the earlier
base backups have expired. The old format has no field that marks them, so the file numbers jump at the finalization. A second pair of catalogs would have needed a fence between two conditional writes. Test: `KeepsItsClusterVersionWhileABaseFromBeforeTheUpgradeRemains`.
