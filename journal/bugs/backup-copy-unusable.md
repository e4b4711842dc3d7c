# A copy of a followed directory restored nothing

**Found by** the field tester, a model: `rsync` copies `blocks-*` before `catalog-*`, so the catalog listed more bytes than the copy had, and opening such a file failed.

**Options.** Documenting an order of the files would not help a copy that already exists. Reading blocks lazily makes early targets work, but `--list` would still promise later ones. Verifying everything before a restore doubles its reads.

**Fix.** Blocks before a damaged header stay readable. `intact_catalog` reduces the catalog to what the intact blocks cover, so the ordinary planning accepts or refuses the target. Missing and short files are found by their size;
other damage is found by the restore, which then plans again. That also gives the fallback to an earlier base backup, on which expiry relies when it keeps the predecessor of a damaged one.

`redo dump` uses the reduced series only if that covers its whole selection. Otherwise a dump without `--to-scn` would end early with exit status 0.

**Tests.** `IntactCatalogTest`, for every length of a redo file, and `test_restore_uses_the_intact_blocks_of_a_copy`.
