# `verify` stopped at the first value that it could not repair

**Found by** a model, from [reading](seed-leads.md). While a site was unreachable, `verify` retried one damaged value until its timeout, and neither checked nor repaired the later ones.

**Cause.** Storage reports such a value as `kUnavailable`, like an overload.

**Fix.** If the site's count of failed repairs has risen, `verify` lists the value as damaged and continues. Its error says that an unreachable site may have a copy.

**Test.** `test_verify_names_every_damaged_value_while_a_site_is_unreachable`.

**Cost.** A seed, which makes the same check, waits 4 s for that site instead of its whole timeout.

An export now waits those 4 s too. Under load, `test_export_reports_a_damaged_value` once failed because its export gave up 0.1 s after the other site had started.
