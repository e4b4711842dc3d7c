# `seed` succeeded after its timeout, and `rejoin` silently wrote no export

**Found by** the leads tester, a model.

**Cause.** A failed wait for the backlog only changed the summary. Once the site record said that an export existed, no command wrote or mentioned one, even if the file was gone.

**Fix.** That wait fails the command. Each command exports again while the site holds the dropped redo, unless its file exists. With `--export`, it says when it has written no file.

**Test.** `test_copy_commands_fail_while_the_standby_is_behind`.

**Cost.** A script sees exit status 1 for a standby that stays behind.
