# One retention hold for every reader of redo

**Problem.** A reader fetched the start of the retained redo and then read from it, while storage went on recycling. `seed` and `redo dump`
ended with "redo was recycled" in process tests, about once in 31 runs of one test. A pause before the first `ReadFrames` makes that certain.
Storage had three mechanisms, and none served a command: `ReleaseRedo` for the other sites, `BackupClaims`, and an empty `received_offsets` that meant "export unfinished".

**Options.**

| Option | Result |
|---|---|
| Repeat the export after `kNotFound` | Not built. A dump has already printed lines, and a site at its size limit recycles during every attempt |
| Close the site for the read | Not possible on a primary |
| A hold that returns the status of its first instant | Chosen. [The storage README](../../src/cluster/storage/README.md#retention-holds) has the rules |

**Decisions.**

- A reader has the lowest priority, because a repeated command costs less than a new base backup or a seed. It is still exempt from `redo_retention`: otherwise a dump
  would lose its hold at once while a site is absent.
- A reader's hold ends with its connection, and not only at its expiry. The client's destructor then needs no round trip, and a killed command retains nothing.
- The coordinator stores one hold per priority, not per site. A hold per site would outlive a site that is removed from the configuration.
- Only storage creates `kLastCopy` holds, so no client can fill the disk. They now also keep values under lack of space, which the void-redo guard did not.
  The release of `void-export` names the revision of the site record, so a delayed one cannot release the redo of a later epoch.
- The file `backups` keeps format 1, through a frozen struct.

**Readers.**

| Reader | Hold |
|---|---|
| `redo dump`, all exports, the search for lost commits | `kReader`, in `open_site_redo` |
| The rewind's scan of its target, the source of a seed or rewind, `verify` | `kReader` |
| Backup | `kBackup` |
| Shipping | `kShipping`, `kStandby` |
| The applier, the search for formats | The checkpoint's `kLastCopy` |
| A promotion's copy of a tail | The closed site's `kLastCopy` |
| Outcome recovery | None. It learns its range only when an instance has failed, and relies on `min_retained_redo_size`. A hold in advance would add requests to the path of commits |
| The repair of damage | None; it takes what a site still has |
| Sessions and writers that read values | None; their snapshots delay the collector's `ReleaseValues` |

**`verify`.** It never registered its snapshot, so only the applier's ring served it. A registration for the whole run would write a version of every page that changes for hours.
So each new SCN is registered only for its first chunk, or for one table with its indexes. Comparing an index in pieces was not built.

**Wrong guess.** I assumed that all requests about holds go to the main storage service. `backup --release` used the page service, and a process test caught it.
