# Off-site backups

Backups were plaintext, and needed a mounted file system. A copy of a live directory was the only way off site, and it released the sites' redo before anything was uploaded.

## Files in an object store

Data files grow by a block per thread twice a second, and objects cannot be appended to.

| Option | Cost, estimated and not built unless chosen |
|---|---|
| A local directory that is mirrored | A second copy of 3 TB, and a restore that downloads everything first |
| An object per block | 10 million objects a week with 8 threads, and one request for each in a restore |
| Rewriting the last part of a file at each commit | Hundreds of times the bytes for an idle thread. An upload that timed out could also land after a longer one |
| **Immutable small parts, replaced by one part after 64 or 8 MiB** | Chosen. New redo is uploaded twice, and a week has about 150,000 objects |

There are no locks. A lease would need clocks and could still not stop a paused writer's uploads. Instead the catalog is replaced conditionally, and a new writer first moves the file numbers out of the old one's reach.
The 3 s of watching only give the usual refusal while another command runs; safety does not depend on them.

The checkers treat any `BackupError` as a damaged file. An outage of the store would have started a full base backup, or made a restore choose an older one, so it has its own exception type.

There is no default endpoint: a mistyped variable must not send payments to a public service.

## Encryption

Blocks are encrypted, not files, because readers need random access and files grow. The payload's tag is kept in the header, so payloads keep their size and their alignment for direct I/O.
A key per message, derived from a random salt, avoids the limit of 2^32 random nonces.

Encryption needs a key from the operator. A key that was generated into the credentials would be lost together with the sites, and the backup with it.

## The test store

Debian's only S3 server is Ceph's gateway. With one in-memory OSD it starts in 10 s on a busy machine. Its gateway did not connect to a monitor without authentication until `ms mon client mode` was `crc`.
It answered 412 to an `If-Match` with the quoted tag that it had sent itself, which the store in memory could not have shown. The client now sends tags without quotes.

The runbook test ran every shell block of docs/backup.md, and so also the new example, which named a public endpoint. It stopped for lack of credentials before any request. The test now runs only its own section, and the example has a reserved host name.

## Not done

- Exports of dropped transactions are plaintext. `ExportFile` compares a new export with an existing one, byte by byte and line by line, and `rejoin` counts the lines of a download, so all three need a decrypting reader.
  The design: a stream buffer over `Cipher` that seals 64 KiB chunks with their index and a last-chunk flag, a configuration key `export_key_file`, and `redoguard export decrypt FILE`.
  Automatic exports lie beside the plaintext data files, so only `--export` gains much.
- Key wrapping through a command, and SM4.
- Throughput against a distant store is unmeasured. Four transfers run at a time for each file.
