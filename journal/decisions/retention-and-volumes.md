# Redo retention, exports and volumes

## Retention

The audit lost a city while site c was further behind than `redo_retention`, and `rejoin` exported nothing. The default of 16 GiB lasts 70 s at 250 MB/s.

| Option | Result |
|---|---|
| A larger fixed default | Not built: any figure is too small for one disk and too large for another |
| No limit, with the existing rule for a full disk | Not built. That rule acted only once commits were refused, and then cut the retained redo to 256 MiB at once |
| No limit; recycle just enough to keep 1 GiB above the reserve free | Chosen. The headroom is 2 s of redo at 500 MB/s, and the check runs every 50 ms |

Spare segments count as regained space; otherwise each check would recycle the same shortage again before the files are removed. Two things
broke without a limit. The control record lists about 1 TB of segments, and beyond that it dropped all inner boundaries of a stream, so one step
after a restart recycled everything; it now drops every second one. And an export to the storage volume would have made storage recycle the redo being
exported, so a closed site now recycles nothing.

## Exports

A recycled or damaged range no longer prevents the export of the rest. `rejoin` could then fall back to a seed, but the data files are the last trace of
the missing commits, so it stops and names the command. `seed --discard-data` exports too, because several refusals advise it.

The seed that asked for `--discard-data` despite having it cleared the flag after its first attempt, also when that attempt had lost the
compare-and-set on the site record against the site's coordinator and had changed nothing. It now remembers whether the site was ever empty.

## Volumes

| Option | Result |
|---|---|
| `RequiresMountsFor=` | Added, but it covers only the default path under systemd |
| An explicit command that creates a storage directory | Rejected: it breaks the documented "start with an empty directory, then seed" |
| A marker in the directory's parent | Rejected: the parent may be on the volume, or not writable |
| `/etc/fstab`, and the last mount point in the credentials directory | Chosen. That directory belongs to the service user and exists whenever storage can start |
| Exit when the path names another directory than the open one | Added, for a volume that neither source knows |

XFS reserves the whole range of an `fallocate` before it looks at existing extents. The disk layer now leaves out the allocated part, which covers
the three callers at start-up and the regrowth of a truncated segment.
