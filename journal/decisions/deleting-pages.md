# Returning the space of dropped tables

## Problem

Data files never shrank, so DROP TABLE could not end a full disk. `verify` and `seed` also read every hole: each table takes 4 MiB of page identifiers, and 3,000 empty
tables made `verify` 36 times slower.

## Options for deletion

Neither of the first two was built.

| Option | Why not |
|---|---|
| The primary formats each freed page, and storage stores empty pages as holes | It needs no new rule, but moves 8 KiB per page through the writer, every applier and the version history. Dropping a large table would end every open snapshot |
| A redo operation that zeroes an extent | Every cache, the change buffer, the handoff log and the rewind would need a second kind of change |
| **Each site deletes by itself, with the release of its values (chosen)** | The rules for values already say when no recovery or other site can return to an SCN |

The chosen design makes sites differ in unused pages, which needed three rules. I found each by reading the code, not by a failure.

- Redo before the DROP changes pages that are now zero. A seed or rewind therefore starts only at or above `page_deletion_scn`. It is separate from `deletion_scn`, because a site that is short of
  space deletes values all the time, and a seed tolerates that.
- A hole looks like a lost write. The page's SCN is removed from the index, durably, before the hole is punched.
- `verify` accepts a page that one site lacks only if its extent is free, or if its tree stamp differs from that of the extent's first page. Accepting every absent page below the deletion SCN would have been
  simpler, and would have hidden a page that a seed left out.

Storage reads each page before it deletes it, because the extent may have been reused since the release. The index of page SCNs could answer without a read, but damage to it must never destroy data.

## Skipping holes

Storage lists the pages that have data or an expected SCN; the second part keeps a lost first write detectable. Pages that exist only in an applier's cache are not listed, so `verify` also probes
the page after the last stored one of each extent. On a machine with a load average near 40, the 3,000 tables, which double the stored bytes, raised `verify` from 2.1 to 7.5 s. The probes
of empty extents and their round trips are probably the rest of that factor.
