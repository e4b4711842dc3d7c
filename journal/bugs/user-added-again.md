# A user who was removed and added again kept its sessions

| | |
|---|---|
| Found by | A lead of a tester, a model |
| Symptom | After `user remove`, `user add` and one copy of the file, sessions with the old password continued. So did those of a paused instance |
| Cause | A server compared only names and roles, and never saw the file without the user |
| Fix | The first half of the salt stays until a removal or a demotion. A login is revoked when it changes |
| Test | `UserRegistryTest.RevokesLoginAlthoughItsRightsReturnBeforeTheNextReload` |
| Cost | Successive salts of a user differ in 64 random bits instead of 128. A verifier that is replaced by hand ends the sessions |

Rejected: a fourth field, which earlier releases would refuse; and ending sessions at every new password, which is promised not to.
