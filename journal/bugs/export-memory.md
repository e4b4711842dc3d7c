# The export of a large transaction took 4 to 8 times its size

**Found by** two testers, both models: 10 GiB for a transaction of 2.3 GiB, and 1,150 MiB in the storage process for an UPDATE of 1,000,000 rows.

**Cause.** The decoder held the assembled record, a copy of it, every page that it writes, and a `RowChange` of over 150 bytes with its own key and values for each row. A repeated export also read the transaction's whole line from two files.

**Fix.** `RowChangeReader` decodes one change at a time, with 1,024 cached pages and an index of 12 bytes per row. A large record is borrowed, is assembled without a reallocation, and its final frame is not read twice. Files are compared in pieces of 64 KiB.

| `redo dump` of one transaction, with equal output | Peak before | After | CPU time before | After |
|---|---|---|---|---|
| 250,000 inserts of 800 bytes | 771 MiB | 305 MiB | 4.2 s | 4.6 s |
| 2,000,000 inserts of 12 bytes | 970 MiB | 197 MiB | 12.0 s | 13.6 s |
| 100,000 updates of 800 bytes | 396 MiB | 236 MiB | 1.5 s | 1.3 s |

These are single runs on a saturated machine. The tester's UPDATE now takes the storage process to 562 MiB.

**Still proportional.** The record stays in memory, and storage holds a large frame again while it serves the read. A temporary file would put unencrypted rows on a volume that may be full. A bound needs reads of parts of a frame, which its one checksum prevents.
`test_decoder_needs_less_memory_than_a_large_transaction` is the expected failure: 177 MiB for 92 MiB of rows.

**Tests.** `test_dump_of_a_large_transaction_does_not_hold_its_decoded_rows` and `ReadsEqualBoundedPiecesOfPlainAndEncryptedLines`.

**Cost.** Each change is resolved three times. The decryption of a damaged line prints its intact first pieces before it fails.
