# Committed values counted as deleted after lost writes of the slot table

**Found by** a model's independent test. A standby's disk lost recent writes of both slot tables. 101 of 150 values then gave XX001 and were never repaired, `status --check` passed, and the site was promoted.

**Cause.** A segment without a slot counts as deleted, and the control record had only the number of entries.

**Fix.** The control record stores sums of the entries' sequence numbers, one per group of blocks. A lower sum at the start is stored as a finding. The site counts as damaged until it has copied the absent segments from another site.

**Rejected.** One sum for the whole table: a change after the last control record hides a lost one. Asking other sites on every read of an absent segment: that would also hide a premature deletion, and nothing would notice the loss before a promotion.
Rebuilding the table from frame headers: a segment inside a large frame has none. The first version kept the list of partly restored segments only in memory, and its test lost them in a restart.

**Tests.** `LostSlotTableWriteTest`.

**Cost.** Control record version 6, with up to 2 KiB more. The check begins with cluster version 7. The lost segments take their space twice until they are restored, and a site without any peer stays damaged.
