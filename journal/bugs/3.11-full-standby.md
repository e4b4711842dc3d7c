# A full standby refused DROP TABLE

**Found by** the storage and operations testers, both models. With equal volumes both sites fill together, and then no statement could free space.

**Cause.** A full standby withdrew all protection. That refused every commit, and stopped the clock that the deletion of values needs.

**Fix.** Under maximum protection it keeps protecting while its appends succeed, and reports its full disk. The primary then refuses writes as it does for its own disk.
Under maximum availability it still withdraws, so the primary continues alone.

**Tests.** `test_sql_frees_the_full_disk_of_the_synchronous_standby`.

**Cost.** Two more fields in an acknowledgement.
