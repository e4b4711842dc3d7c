# Leads about seeds

A model followed these up.

| Lead | Result |
|---|---|
| Since `264d70e`, no test had a seed replace a frame that cannot be repaired | `test_seed_replaces_a_frame_that_the_other_sites_have_recycled` does. It found no bug |
| With a dead third site, page deletion restarts a seed forever | Deletion has waited for a seeding peer since seed 61302249; see [simulation-runs.md](../measurements/simulation-runs.md) |
| A seed from a closed primary restarts every 70 ms | Not reproduced with a restarted primary and an empty standby. The seed changes nothing, and fails after its timeout because the primary is not open |
| An unrepairable value stops `verify` | From reading: only while a site is unreachable. `verify` then names that value and fails, without checking the later ones. [Fixed later](verify-stops-at-a-value.md) |
