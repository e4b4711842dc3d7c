# A new password made a read-only user read-write

**Found by** a reviewer, a model.

**Cause.** `user add` both adds a user and changes a password, and an absent role flag meant read-write in both cases.

**Fix.** The role is optional, and `store_user` resolves it under the lock of the users file. `--read-write` raises a role explicitly. A user has no other attribute.

**Rejected.** A separate `user set-password` would leave the documented command unsafe. Refusing an existing name would break scripts that rotate passwords.

**Tests.** `NewPasswordWithoutARoleKeepsTheRole` and `test_user_keeps_its_role_unless_a_flag_names_another`.
