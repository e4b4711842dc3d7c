# One registry of typed corruption entries

**Problem.** A review attributed 29 of 207 recorded bugs to corruption that had no owner. Five places knew some of it: the sets of invalid pages and frames, the page SCN index, the
mismatch record and the applier. Each overwrote one string in the status, and three safety checks matched its prefix. Whichever entry was written last hid the others, so two booleans had been
added beside the string. One such hole was left, by reading: an invalid frame or a lower invalid page hid a lost sector of page SCNs from the check before a rewind.

**Decision.** `CorruptionRegistry` holds all entries, ordered by kind and location. The status has the first entry of each kind, and checks ask for a kind. The displayed text is the first
entry's message. Among corrupt pages, that is now the lowest page of the most specific kind instead of the lowest page. The three stored files are unchanged.

| Option | Why not |
|---|---|
| One file for all entries | It needs a migration, and a page read would wait for the loop that appends redo |
| A registry with a mutex, shared by both loops | Every page read and write would take the lock. The page loop posts only changes instead, and before its response, so a later status request sees them |
| Moving `InvalidPages` into the registry | Most of it decides whether an invalid page is merely torn, which is no corruption. It stays as a detector with its own file |
| All entries in the status | Up to 8,192 messages in a response that every coordinator polls. `list_corruptions` gives them to code inside storage, such as a future repair of pages |
| Having the applier record its other failures in storage | One of them is that it cannot read from storage. They join the list in `SiteStatus`, with their own kind |
