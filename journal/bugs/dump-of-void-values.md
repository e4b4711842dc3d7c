# `redo dump --include-void` reported false damage

**Found by** the core tester, a model.

**Cause.** A void record referenced a value that the site had never received. The next epoch had stored other bytes there, which storage took for damage.

**Fix.** The formatter omits a value after the cut of its record's epoch, for dumps and exports alike.

**Test.** `test_dump_omits_a_void_value_that_the_site_never_received`.

**Cost.** None.
