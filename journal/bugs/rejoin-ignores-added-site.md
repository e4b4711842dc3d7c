# The automatic rejoin ignored an added site

**Found by** the upgrade tester, a model. After "Adding a site" and a failover to that site, the old primary stayed deposed until its storage service restarted.

**Cause.** [Storage reloads the configuration file](3.21-repair-sources.md), but the rejoiner kept the sites and etcd members from the start, and the export kept the addresses.

**Fix.** Each rejoin attempt and each export takes them from the configuration that was loaded last.

**Test.** `test_old_primary_rejoins_after_a_failover_to_an_added_site`.

**Cost.** None.
