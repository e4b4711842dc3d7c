# Files that root created locked out the service user

**Found by** a tester, a model: after one `backup` as root, the service user's `--verify` got `Permission denied`.

**Cause.** New files belonged to the caller, with mode 0600. That also held for storage, etcd, `init`, exports and `dev`. Two copies of the code that replaces a file kept
only its owner, so credentials of `root:redoguard` with mode 0640 became unreadable too.

| Option | Verdict |
|---|---|
| Refuse root | Breaks `sudo redoguard user add`, which worked |
| Switch every command to the directory's owner | That user may be unable to read the credentials or to reach the directory. Used only for etcd and `dev`, whose child processes create the files |
| `fchown` after the creation | A crash in between leaves a file of root, and it fails on NFS with `root_squash` |
| `setfsuid` around `openat` and `mkdirat` | Chosen |

`dev up` does not give a new cluster to the owner of its parent directory: root in a container often works in a checkout whose owner cannot reach it.

**Tests.** `RootFilesTest`, and `test_commands_of_root_leave_every_file_to_the_service_user`.

**Limit.** A directory that root creates in a directory of root, such as `/tmp`, belongs to root.
