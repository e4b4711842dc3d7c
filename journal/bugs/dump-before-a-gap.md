# `redo dump --backup --to-scn N` printed nothing if a gap followed N

**Found by** the operator tester, a model. The command exited with 0, although the directory held those transactions.

**Cause.** Only the start of the selection chose the series, and without a start that was the newest.

**Fix.** The series must also begin before `--to-scn`. A dump without a start logs that it omits earlier series.

**Test.** `test_gap_is_reported_and_starts_a_new_series`, whose new assertions fail without the fix.
