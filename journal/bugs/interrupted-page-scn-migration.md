# An interrupted migration of the page SCN table left single copies

**Lead.** A tester, a model, had not tested single lost sectors of the table, or a kill inside its migration from the format of releases up to 0.5.0.

**Method.** `LostSectorTest` takes an image of the simulated disk at each request of the migration, with and without a power loss. Three sectors each hold the SCN of an intact page and
of a page whose write was lost, so the test sees both false reports and missed ones.

| Faults | Result before the fix |
|---|---|
| A sector is zeroed or outdated in one copy, also across the next merge | No effect |
| The same in both copies | Its pages are invalid, as documented, and no outdated page is valid |
| A kill between the two copies of the first manifest, and later the loss of that one sector | **Every page was invalid.** The restart saw a finished migration and never wrote the second copy, but the control record then required the manifest |
| A kill before the manifest, and the loss of a sector of the first copy | **An outdated page was served as valid.** No manifest listed the sector, so it counted as unwritten. The repeated migration then overwrote its intact second copy with zeros |

So neither fault of the lead does harm alone, but the two together did.

**Fix.** Recovery writes both copies of the manifest, as it does for the other records. Until a manifest exists, an invalid sector is read from the second copy before it counts as unwritten.

**Rejected.** Reading the second copy of every unlisted sector would double the reads for holes of the table permanently. Reporting an invalid sector of an unmigrated table as lost would
make intact pages unreadable after an upgrade, because the old format cannot distinguish it from an unwritten one. A sector that is lost before it has a second copy thus stays undetected.
