# `redo dump --thread` omitted a commit without a note

**Found by** the backup tester, a model. On a site that lacked the end of thread 2, the dump of thread 1 skipped a commit that depended on it, and printed a later one.

**Cause.** The note about late threads was left out for a single thread, as if the others could not affect it.

**Fix.** Every dump of a site prints the note.

**Test.** `test_dump_of_one_thread_names_another_thread_that_is_late`, which fails without the fix.
