# `verify` stopped at the first value that it could not repair

**Found by** a model, from [reading](bug-seed-leads.md). While a site was unreachable, `verify` retried one damaged value until its timeout, and neither checked nor repaired the later ones.

**Cause.** Storage reports such a value as `kUnavailable`, like an overload.

**Fix.** If the site's count of failed repairs has risen, `verify` lists the value as damaged and continues. Its error says that an unreachable site may have a copy.

**Test.** `test_verify_names_every_damaged_value_while_a_site_is_unreachable`.

**Cost.** A seed, which makes the same check, is refused at once instead of waiting for that site.
