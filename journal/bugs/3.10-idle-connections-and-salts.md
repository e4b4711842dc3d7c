# Idle connections blocked an internal port, and salts revealed users

**Found by** the tester of earlier leads, a model. 1,030 silent connections to the standby's storage port stopped commits for 9 s after an instance restarted.
An unknown user got a different SCRAM salt from each instance, and an existing one the same.

**Cause.** A listener stopped accepting at 1,024 unauthenticated clients. The secret behind the salts of unknown users was random for each process.

**Fix.** A further client closes the oldest unauthenticated one. The salts derive from the cluster secret, through a key that has no other use.

**Tests.** `AuthenticationTest.IdleConnectionsDoNotKeepAClientOut` and `test_the_salt_of_an_unknown_user_is_the_same_on_every_instance`.

**Cost.** A handshake fails, and is repeated, if 1,024 newer connections arrive before it ends.
