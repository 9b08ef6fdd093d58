# Finding receipts

## Problem

A block holds 15,000 receipts, and about 700 long polls of 30 IDs each wake when it is certified. A receipt
must also be found in any retained block, after a restart too, with little memory.

## Options

The sizes are computed, not measured. Only the last option was built.

| Option | Memory for 128 full blocks | Drawback |
| --- | --- | --- |
| Hash map from ID to position | 1.92 M entries of 40 bytes: 77 MB before table overhead | covers only recent blocks |
| Results and trees of every recent block | about 3 MB a block: 384 MB | covers only recent blocks |
| On-disk index of every ID | small | a random write for each transaction, and a fourth store to recover |
| Sorted 4-byte ID prefixes for each block, with the newest results cached | 7.7 MB, and about 12 MB of cache | an old receipt costs up to 62 disk reads |

**Decision:** the last. The expiry bounds the search to 61 heights, so no global index is needed. The replay
set answers "not included yet" with no search. A false prefix match has probability 15,000 / 2^32 for each
block, and costs one read. The cache is bounded by its number of IDs, so a chain of small blocks keeps all 128.

Each read first runs against memory and is repeated on separate threads only if it needs the disk. Reasoning:
with one queue, a few searches of old blocks would delay every long poll. Submissions take the same path,
because anyone can sign transactions with old expiries. Long polls wake only on a state certificate, since
a block alone makes nothing provable.

## Measurement

A temporary release-mode test applied six blocks of 15,000 transfers, each with 700 waiting polls of 30 IDs.
Client and server shared four runtime threads, on a 32-core guest with a load average of 54.

| Step | Range over six blocks |
| --- | --- |
| `apply_block`, with its fsync | 27 to 39 ms |
| 700 lookups with proofs, on one thread, without HTTP | 11 to 44 ms |
| From the certificate to the last response byte | 148 to 232 ms |
| Total size of the responses | 32 to 35 MB |

The lookup is a small part. The responses are about 1.6 KB for each receipt, nearly all hex Merkle paths, so the
next gain would come from shared paths or a binary encoding. Neither was tried.
