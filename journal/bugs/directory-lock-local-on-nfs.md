# Two machines could open one directory on NFS

**Found by** a tester, a model, with a library that keeps locks on directories local, as the Linux NFS client does. No real NFS mount was available.

**Symptom.** A second storage service ran recovery on the files of a running one.

**Cause.** Storage, the etcd launcher, the users file and `dev link` each called `flock` on a directory. Only the backup directory locked a regular file.

**Fix.** All five use `DirectoryLock`, with the backup's file name and byte offsets, so an earlier release's backup command still conflicts with it.

| Option | Verdict |
|---|---|
| Refuse network file systems by `statfs` | Backups belong there, and no list of types is complete |
| Lock only the file | Deleting the file would admit a second local process, which `flock` on the directory had prevented. So would a running process of 0.6.0 |
| Lock the file and the directory | Chosen |
| `F_SETLK` instead of `F_OFD_SETLK` | That lock ends with the process, but it must last until its io_uring has finished, and while etcd's monitor runs |

**Tests.** `files_test.cc` and `test_process_environment.py` model two clients as two directories whose lock files are hard links.

**Limit.** An NFS server drops the locks of a client that it has not heard for its lease time.
