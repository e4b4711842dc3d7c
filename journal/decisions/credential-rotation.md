# Rotating credentials, and credentials for backups

A new cluster secret stopped all sites for 11 s, and a new authority took 33 restarts. A backup machine held credentials that could promote or erase a site.

## Rotation

The server proves the secret first, so with one proof a rotation needs three steps: accept, use, retire. Sending a proof for each of two secrets lets any two overlapping sets connect, which saves a step. Certificates still need three.

Both secrets are lines of one file. With a second file, retiring would be a deletion, which an ordinary copy of the directory does not carry over.

Three things would have broken a rotation later, and were found by reading:

- The salts of unknown users derived from the cluster secret. After a rotation they would change while real salts stayed, which tells an attacker which users exist. The first rotation saves that key in `salt.secret`.
- libcurl 7.87 and later caches the authority file for 24 hours, so instances would have lost etcd after `rotate-ca use`. The cache is now off; connections to etcd are long-lived.
- etcd reads its certificate for each connection, but its authorities only once. The members need a restart, and the next step proves that it happened by connecting with a trial certificate.

Open connections survive a rotation. Closing them would pause commits as a restart does, so that is left to the operator.

## Backup credentials

etcd gives full access to any certificate of the authority, so a backup must have none. It authenticates with a secret derived from the cluster secret, and the transport passes only a list of request types.
A filter in the transport denies by default; a check in each handler would permit every handler that forgets it.

Without etcd a backup can confirm that it has all commits only while both the primary and its standby answer. Storage therefore relays reads of etcd for it.

## Not done: users in the database

Roles, grants and the audit trail wait for the new catalog, whose generic objects already have a kind for roles.
