# A lookup was validated in a lost membership

**Found by** a model's independent test of 0.7.0.

**Symptom.** The primary's only instance paused for 0.8 s. Another one replaced it and acknowledged an update. The first instance then answered key lookups with the old row.

**Cause.** The lookup validated its pages against the members that it knew, and checked the leases afterwards. That check waits for a lease, and accepted the one of the next membership.
The simulator's lookups check the access mode first, which sessions do not, so it could not show this.

**Fix.** A validation starts only while the leases hold. Snapshots and lookups on the writer already ended with their membership. It costs one uncontended mutex per lookup.

**Test.** `PausedInstanceTest.ValidatesNoPagesWithoutItsLeases`.
