# The history accumulator

## Problem

Anything that was ever final must be provable from a current root, but a validator's memory must not grow with the chain. Release
`5491069` kept every block's two roots and their whole tree in memory, 144 bytes for each block or 0.9 GB a year. It committed to no block ID
and no beacon. The sizes below are computed, and only the chosen options were built.

## Storing the tree

The tree keeps its shape, so both SDKs verify paths as before. The state holds the frontier: one hash for each set bit of the height.

| Option for the paths | Result |
| --- | --- |
| Every inner node in one append-only file | 64 bytes for each height. A path reads nodes from all of the past, so the file cannot be pruned, and a node from a snapshot has a second format. It needs its own checksums. |
| Each entry with the whole frontier before it, in a `HeightLog` | Chosen. About 700 bytes for each height, or 4.4 GB a year on an archive. |

The left siblings of a leaf are its own frontier. Each right sibling follows from the record at that subtree's end. So a path reads at
most one record for each level, and none below its leaf. Pruning, checksums and snapshot sync then need no further code, and the root of any
earlier height is as cheap as the newest. That is what links a file to a checkpoint, and a receipt to the newest certified state.

The price: the record at the end of a large subtree is on many paths. If it is damaged, that archive cannot serve them. No repair was built.

The state's window was first 128 entries. It is 32, which still covers the polls for new receipts. The window also restores the log's
unsynced tail after a crash.

## Beacons

An entry records the group that its beacon selects. Entry `h - 1` therefore fixes the key and the message of beacon `h`, and a BLS signature
is unique, so the key's age does not matter. Proving beacon `h` from entry `h` would save a pairing equation. It would not cover the beacon
after the tip, which reveals a draw's winners one block early.

Version 1's state holds no beacons. Its entries point to its last block, and a client walks the parent IDs from there, with one request for
each header. A second accumulator would need every old block at the migration, which pruning nodes lack.

## Finished draws

A draw's ID does not reveal the height at which it finished. A sparse file with 8 bytes for each ID answers that with one read. It has no
checksum, because the results of that height confirm the answer. It grows with the chain's age, so only archives write it.

## Receipts that went back to pending

Under load, 2% of the reads of final receipts answered `pending`, because the node proved them only against its tip, which lacks a certificate
for part of each round. The node now keeps the newest certified summary, from its own certificates or from headers, and proves against that root.

## A fault that a sample missed

The node derives the group of a version 1 beacon from the key changes, and first took the keys of one height too late. The test checked seven
of the stored chain's beacons and passed. The port to TypeScript found beacon 14, which follows a key change. The test now checks every height.
