# A lost page write of a rewind was served after a restart

**Found by** the upgrade tester, a model. A standby showed half of a dropped transfer. `verify` recorded damage on the intact sites, and the advised seeds spread the page.

**Cause.** An entry of an earlier process was only a lower bound, but a rewind lowers page SCNs. `verify` took the highest SCN for the right one.

**Fix.** The entry of a rewound page has a flag, and matches only that SCN. Before the page's next write, an ordinary entry becomes durable. `verify` treats a page whose SCN lies in the gap after a cut as the outdated one.

**Rejected.** An upper bound for every entry would report intact pages whose entries a crash has dropped. The cuts alone do not identify the void SCNs below the highest kept one, or those of a fork.

**Tests.** `test_lost_page_write_of_a_rejoin_is_detected_after_a_restart`, `LostRewindTest` and `RecordsAPageWithAVoidScnAsDamageOfItsOwnSite`.

**Cost.** One more bit in stored format 5. After a rewind and until its next seed, a site looks up the entry of each page that it writes, and flushes the log once more for a batch with a rewound page.
