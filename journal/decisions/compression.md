# Compression of large values

## Problem

One disk limits the payment rate, and each site writes the 4,000-character message twice: as redo and as a page.

## Codecs

Values of 4,000 bytes, on the 32-core machine beside builds. A cell is the compressed size, then µs to compress and to decompress.
"Bench" has 6 random bits per character. XML and JSON are generated credit transfers with random names and account numbers.

| Codec | Bench | XML | JSON | Random bytes |
|---|---|---|---|---|
| **zstd 1** | 3,043; 8.3; 6.3 | 1,052; 11.2; 4.5 | 1,431; 17.1; 5.8 | 4,010; 3.9; 0.2 |
| zstd 3 | 3,043; 9.9; 6.9 | 1,066; 16.7; 5.0 | 1,477; 30.1; 8.3 | 4,010; 7.4; 0.3 |
| zstd -1 | 4,010; 3.2; 0.3 | 1,495; 10.1; 3.0 | 2,204; 10.0; 1.8 | 4,010; 2.0; 0.2 |
| LZ4 | 4,016; 2.1; 0.4 | 1,636; 5.2; 0.8 | 2,391; 7.5; 1.2 | 4,017; 2.1; 0.4 |
| ISA-L 0 | 4,005; 13.8; 0.5 | 1,515; 7.3; 7.8 | 2,177; 10.4; 10.3 | 4,005; 12.4; 0.5 |
| ISA-L 1 | 3,026; 21.9; 18.7 | 1,080; 15.6; 9.3 | 1,499; 18.3; 13.1 | 4,005; 30.4; 0.4 |
| libdeflate 1 | 3,024; 28.6; 12.6 | 1,078; 22.8; 7.6 | 1,498; 27.3; 10.1 | 4,005; 27.0; 0.4 |

In a session thread's profile it takes 14 µs, more than the few that we hoped for. The guess that most of this is a futile search
for matches was wrong. In a second series, where level 1 took 13.9 µs, Huffman coding with almost no search took 10.8 µs and grew
the XML to 2,573 bytes; a smaller hash table took 15 to 16 µs.

## Design

The session compresses a parameter, and the frame travels in the program and into the row. `Value::get_bytes` decompresses on
first use, so no operator knows about compression. Compressing whole rows in the tree would be simpler, but would run on the
writer thread, once per execution. Only two compressed rows fit one overflow page, as before, so values now continue in the next page.

## Gain

Both changes together, because neither saves pages alone. 8 cores, 1,000,000 accounts, 300 connections, alternately:

| | Before | After |
|---|---|---|
| Bytes written to disk per payment, three sites | 30,683; 30,677 | 24,525; 24,591 |
| Payments/s, limited by the cores | 17,163; 17,995 | 17,713; 17,275 |

## What remains

A payment's record has 3,622 bytes on average, of which the row is about 3,080. By the format, about 410 are overhead: 80 for the
record header, 130 for page change headers, 100 for the annotation and 100 for ranges and the leaf entry. Shorter headers might
save 135 bytes, under 2% of what a site writes, so they were not built. Moved slots raise the record to 4,084 bytes for UUID keys.

## Bit packing

Zstandard later had 23% of the session threads' samples. For base64 or hexadecimal ciphertext it searches for matches and builds a Huffman table, only to arrive at codes of equal width.
Such values now get fixed-width codes directly. Cells are as above, for values of 4,000 bytes in a loop.

| Codec | Bench | Base64 | Hexadecimal | Text with uneven letters |
|---|---|---|---|---|
| zstd 1 | 3,043; 8.4; 4.6 | 3,045; 8.2; 4.7 | 2,037; 9.2; 3.1 | 1,839; 21.7; 4.7 |
| Lookup tables and a full histogram | 3,035; 4.5; 2.2 | 3,035; 5.2; 2.2 | 2,037; 6.5; 2.1 | Rejected in 0.4 µs |
| Lookup tables and a sampled histogram, while zstd took 11.6 µs | 3,035; 5.2; 3.1 | 3,035; 5.1; 3.1 | | Rejected in 0.4 µs |
| **Up to five ranges, in vectors of 16 bytes** | 3,015; 1.7; 0.8 | 3,015; 2.2; 1.1 | 2,019; 2.2; 0.8 | Rejected in 0.2 µs |

We expected 3 µs from the tables. In one cluster at 27,000 payments/s, an instance without packing took 72, 77 and 75 µs of session time per offered payment, and two with it 59 to 68 µs.

XML and JSON gain nothing. A value goes to Zstandard if a sample is uneven, a sequence repeats, or a byte lies outside the sampled alphabet; that last case includes base64 with line breaks.
Up to 1% of uniformly random values fail the test of the sample.

Writing a Zstandard frame with a fixed Huffman table would have kept the format. Its table, without further entropy coding, would add about 40 bytes to each value, so it was not built.
