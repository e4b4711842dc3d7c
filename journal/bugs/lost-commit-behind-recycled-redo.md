# A seed erased a lost commit behind recycled redo

**Problem.** The primary's disk loses a page write, the operator accepts the pages with `discard-page-scns`, the primary changes the old page, and it recycles that redo before a standby receives it.
The standby's version is then merely older than the primary's, like that of any lagging site, so `seed` exported nothing. The [search](seed-erases-unnoticed-lost-commit.md) took missing evidence for a proof.
A model found a second path while reading for the fix: a rewind replaces a page that the dropped redo has changed with the primary's outdated one, and exports only the dropped transactions.

**Cause.** Nothing recorded that pages had been accepted unchecked.

| Option | Why not |
|---|---|
| Export every page whose descent the retained redo cannot prove | A gap is the usual reason for a seed, and with random keys that is most of the database |
| A sum over all (page, SCN) pairs that apply also derives from the redo | Exact, but formats and deleted pages have no previous SCN, and each change would pay for it |
| Retain all redo after a discard | An absent site would fill the disk |
| Store the SCN of the discard | Two sites can discard at the same checkpoint, and nothing shows that a site has been seeded since |
| **A random identifier in the control record, which a seed passes on** | Chosen |

A site whose identifier differs from the primary's nonzero one is exported whole before a seed, and is not rewound. So the cost arises once per site and discard.

**Limit.** Releases up to 0.6.0 left no trace of a discard. Counting all their data as unchecked would turn the first rewind after each upgrade into a seed with a full export, so the search remains for them, and the upgrade notes ask for `verify`.
