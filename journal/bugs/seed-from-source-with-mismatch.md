# A seed copied an outdated page over an intact one

**Found by** the disk tester, a model, by reading.

**Symptom.** The primary's applier had stopped at an outdated index page. `seed c --discard-data` replaced the intact page of c, once with exit status 0.

**Cause.** The check of the source ignored the recorded mismatch, and storage serves that page as valid.

**Fix.** `seed` and `rejoin` refuse such a source before they erase anything.

**Test.** `test_seed_keeps_its_target_if_the_primary_has_a_page_mismatch` and `test_rejoin_keeps_its_target_if_the_primary_has_a_page_mismatch` fail without it. **Cost.** None.

**A gap in that fix.** The upgrade tester, a model, found that any other damage, such as a free page, hid the mismatch, because the status names one damage. It now names the mismatch first, and has its own field for
lost page SCNs, which `rejoin` checks. A seed also repeats the check after its export. The test is `OtherDamageHidesNeitherAMismatchNorAnIncompleteIndex`.
