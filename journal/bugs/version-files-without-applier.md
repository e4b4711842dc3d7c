# A short absence of all instances ended old snapshots

**Found by** the takeover tester, a model. After 1.5 s of a slow or cut link between a site's only instance and its storage, a transaction of 15 s got 72000.

**Cause.** Storage removed the version files whenever the site had no applier. Only a seed, a rewind and a restart require that.

**Fix.** It removes them when the site becomes empty, and for the first applier after that or after a start.

**Test.** `FilesSurviveTheAbsenceOfAllMembers`.

**Cost.** A site without instances keeps the files until one returns or space is short.
