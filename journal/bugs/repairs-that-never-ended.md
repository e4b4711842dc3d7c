# Repairs of pages that never ended

**Found by** a model's independent test of 0.7.0. In each case another site was intact and reachable.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A lost write of a busy page and a restart stopped apply, and with it all commits | Storage gives an applier any version of a page whose entry is above the checkpoint, and a mismatch disables repair | Storage names such pages in its response. If the next change does not continue one, the applier treats it as damaged | `LostPageWriteTest`, `PageRepairTest.TellsTheApplierOfALostWriteAboveTheCheckpoint` |
| One damaged page prevented a failover for good | A page that the applier had read was requested only as of an SCN that no other standby reaches without a primary | The stored version is requested too. A page with a skipped change has none, so damaged pages also no longer prevent the promotion while another standby is intact | `PageRepairTest.StoredVersionReplaces...`, `RoleRulesTest.StandbyWithACorruptPage...` |
| A damaged page of a dropped table stayed damaged | The other sites store a hole, which both methods refused | A hole is accepted under the rule of a seed, and if no snapshot is older than the deletion | `PageRepairTest.PageThatTheSourceHasDeleted...` |
| A repaired page stayed unreadable | Beyond 8,192 listed pages, storage did not record that the applier had received one as invalid | That set is separate from the list | `PageRepairTest.UnlistedPage...` |
| A seed could never be finished | It resumed on a target that had lost its page SCNs | It starts again | `test_seed_starts_again_after_its_target_has_lost_page_scns` |

**Rejected.** Refusing every outdated page to the applier: redo restores most of them without another site. Treating every mismatch during recovery as a damaged page: without the evidence of the page SCN index,
a mismatch shows that other pages may be outdated too, and must stop the site.

**Cost.** One field in the response to page reads, so the first fix begins with cluster version 7. A failover can now choose a site on which transactions that need a damaged page fail until its repair.
