# 5.9: a hanging name lookup blocked commits after a failover

**Found by** a review of the dependencies, by a model.

**Symptom.** While lookups of the failed site's name hung, b was promoted but refused commits with 57P03. A process that started meanwhile hung in its check of the host names.

**Cause.** All connections of a process shared Asio's one resolver thread, so the lookup of c waited behind that of a. Every new connection also needed the name server.

**Fix.** `poll_host_addresses` has at most one lookup per host, each on its own thread, and keeps the last addresses when a lookup fails or takes over 100 ms. Internal connections and
the etcd client use it. The check at the start resolves every configured host through it and waits for 1 s at most, so a standby knows the hosts that it first needs as the primary.

**Rejected.** One Asio resolver per host would fix the first symptom, but not the loss of a name server together with the primary's city.

**Tests.** The three cases of `test_name_resolution.py` fail with the previous program. `ConnectsToTheLastAddressWhileNameResolutionHangs` fails without `CURLOPT_RESOLVE`.

**Cost.** A changed address is noticed up to 1 s later, and 10 s later for etcd, whose hosts are resolved that often. etcd's own connections and its launcher still use the name server.
