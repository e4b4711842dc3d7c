# The faulty disk hid the writes of the version files

**Found by** a model that tested long snapshots beside power losses. With `redoguard_faulty`, every snapshot that needed the version files got 72000, also without a fault.
An earlier run had shown this once, and it was listed as an unexplained effect of the product.

**Cause.** That disk keeps writes in memory until a flush, and reads do not see them. The version files are never flushed.

**Fix.** Their writes pass through. The product is unchanged.

**Test.** `test_verify_compares_an_index_at_its_first_snapshot_after_all_pages_have_changed` runs that program and reads those files.
