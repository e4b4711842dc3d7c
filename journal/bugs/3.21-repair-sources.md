# Repair used outdated addresses, and failed other reads

**Found by** the operations and storage testers, both models. After "Moving a site", storage called that site unreachable. A value that waited for an unreachable site failed the reads of other sessions.

**Cause.** Storage read the sites once. The fetcher separated a failed message into its parts only for two error codes.

**Fix.** Storage loads the configuration file again when it changes, and adopts its sites and addresses. The fetcher separates the parts after any error response.

**Tests.** `test_moving_a_site` and `UnavailableValueDelaysNoOtherFetch`.

**Cost.** One `stat` call every 100 ms.
