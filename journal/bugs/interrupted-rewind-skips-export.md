# A site with an interrupted rewind was erased without an export

**Found by** the operator tester, a model.

**Symptom.** Site b was promoted by force, and destroyed after `rejoin a` had copied its pages but before it had opened the site. Site c, which lagged, was promoted.
`seed a --discard-data` then exited with 0 and wrote no file. It erased the last copy of 100 acknowledged commits that epoch 2 had kept and epoch 3 had dropped.

**Cause.** `export_before_seed` and `attempt_rejoin` took `are_pages_copied` as proof that nothing was left to export. That holds only in the epoch of the copy.
With an idle primary, `finish_rewind` itself erased that redo.

**Fix.** In a later epoch the seed exports as for any other site. The rejoin continues only if that epoch needs no export and keeps the copied pages; otherwise it changes nothing and advises the seed.

**Test.** `RewindWithCopiedPagesExportsWhatALaterEpochDrops` fails without it.

**Limit.** As after any interrupted rewind, the site has pages of two histories. If it has recycled some of that redo, the export names the range but has no `.rows` file.
