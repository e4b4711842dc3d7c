# Three documented losses leave no evidence for a fix

A model reviewed these with the aim of fixing or refusing each. In each, a harmless history gives the same bytes on disk as the harmful one, so a rule can only treat both alike.

| Case | The harmless history with the same bytes | What treating both as harmful would do |
|---|---|---|
| `discard-page-scns` under a release up to 0.6.0, and the primary has recycled the redo of its change to the outdated page | The standby merely lags. A page stores only its own SCN, the SCN that a change replaced is only in the recycled redo, and the control record has no mark of the discard | Every database that began under 0.6.0 would lose rewinds and page repair, and each seed after a gap would export the whole database. After an upgrade to 0.7.0, not even the release that wrote the data is known |
| A page write and its SCN were both lost before 0.6.0, or before the migration copied that sector | The page was never written again: the old page is valid, and the single copy of its sector reads as unwritten | All pages without an SCN would be unreadable, including the intact ones |
| A void row whose `CREATE TABLE` never reached the site | None, but names and types exist only in the missing record | Nothing is erased unexported: the export has the row's bytes |

The first two are not visible on one site, but they are between sites: `verify` compares the pages of all sites at one SCN, and a standby stops at the first change of an outdated page. So the loss needs a site that is never verified before its seed.
Later releases record both facts: see [the identifier of unchecked pages](lost-commit-behind-recycled-redo.md) and [the second copy](interrupted-page-scn-migration.md).
