# Sequences

A sequence must not issue a value twice, also after a failover that loses commits. A payment must not write a shared row for it, or all ledgers would meet on one page and one instance.

| Option | Why not |
|---|---|
| Increment a row in the payment's transaction | One hot page for all ledgers, and a rollback would reissue values that a client has seen |
| Values from the time and the instance | No `integer` has room for them, and applications expect 1, 2, 3 |
| Reserve blocks in etcd | Sequences would stop with etcd, and a restored backup would not contain their state |
| **Reserve blocks in commits of their own** | Chosen |

The session takes values from its instance's block, and the program carries them, as it carries the seed of random values. So the writer repeats the same values and reads no
state of the sequence. The size of a block adapts so that it lasts about 250 ms: an idle sequence loses few values at a restart, and a busy one costs about four commits a second.

A value is used only after its reservation is protected. That suffices for a crash and for a lossless failover.

## Forced failovers

A forced failover can lose reservations, and the new primary cannot know how many. Two sites can also be promoted without knowing of each other, and both must keep issuing values.

| Option | Why not |
|---|---|
| Skip a fixed distance | Built first. A test with two independent promotions got the same 50 values twice |
| Skip to a gap that belongs to the site | Built second. It repeats if the lost commits used more than a gap, if a site is promoted again after its branch was abandoned, or if the ranks of the sites change. It compared wall clocks when all reservations were lost |
| Issue only from a window that etcd's majority has | The distant site is promoted exactly when that majority is gone, and its own member may be behind |
| Issue only from a window that every site has | A cut-off site stops an `integer` sequence within minutes. The promoted site needs values while the others are off, so it needs a share that was fixed in advance anyway. The window later grows over the values of an abandoned branch, unless that branch's usage is known |
| Divide each share among the children, as a tree | Needs no communication, but shrinks by 16 at each failover, for the life of the sequence |
| Number the failovers with a counter at each site | Shrinks slowly, but a destroyed disk takes its counter with it |
| **Numbers from etcd, and the tree while etcd is away** | Chosen |

Each such promotion gets a `HistoryBranch`: a generation that etcd issued to its parent beforehand, and the slot of its site. If the parent never reached etcd, the slot is appended to the parent's path.
The share of a branch is a function of that value and of the sequence's definition, which records the branch that created it. No reservation waits for anything new, and no clock takes part.

The price is capacity: a quarter of each range is unavailable in normal operation, and an `integer` has 47 million values after the first forced failover. A window that all sites have confirmed could
return unused shares, but needs the usage of abandoned branches. A disk image that is promoted twice without etcd gets the same branch twice; like a restored backup, it is a copy of the database.

I first assumed that the shares could follow the current `MAXVALUE`. An `ALTER SEQUENCE` among the lost commits would then give two branches different divisions, so the segments are fixed at creation.

`setval` and `RESTART` give the sequence a new identifier in a schema change. That makes every instance drop its block without a message, and makes them transactional, unlike PostgreSQL's.
The state of the old identifier is kept, at about 40 bytes. It was first erased at the second restart, and a transaction with an older snapshot then started again at 1.

## Open

A statement whose number of values is unknown before it runs, such as `INSERT ... SELECT`, first runs in the session. Stored functions will need the same, or an estimate from earlier calls.
