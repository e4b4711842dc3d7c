# A cut-off standby served no uncached page after a handoff

**Found by** a model, through a test whose last applier got no offer.

**Cause.** A standby applies only up to the SCN that the primary reports as protected. A new applier without a link to the primary never got that report, so it stayed behind the commit point of the readers.

**Fix.** Each subscription names the reader's highest commit point. The site has already applied and shown that redo, and a cut that voids any of it resets the reader first.

**Test.** `CutOffStandbyServesItsCommitPointAfterAHandoff`, which was an expected failure.

**Cost.** One field in the subscription. An instance that restarts on a cut-off standby still serves no read while the site holds redo that is not known to be protected, because it cannot know how much of it it has served.
