# `renew-certificate` accepted another cluster's key

**Found by** the operations tester, a model: with a wrong `ca.key` the command exited with 0 and replaced the working certificate with one that nobody accepted.
A renewal by root also left a file that the service's account could not read.

**Cause.** Nothing compared the files with each other, and the replacement did not keep the owner.

**Fix.** The command refuses unless `ca.key` belongs to `ca.crt`, and the existing certificate to that authority and to `node.key`. `write_private_file` keeps the owner.

**Tests.** `CredentialsTest.RenewalRefusesTheFilesOfAnotherCluster` and `RenewalByRootKeepsTheOwner`.

**Cost.** To replace `node.key` or the authority on purpose, delete `node.crt` first.
