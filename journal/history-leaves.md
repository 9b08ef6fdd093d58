# Permanent history leaves, and retention by bytes

## Problem

The path of a height needs the records of about one later height for each level of the history tree. A gap that no peer could fill therefore broke proofs of heights below it. Pruning nodes kept 16,384 further records for that, and blocks for only 11 to 21 minutes, so an outage of the archives lost history for good. A separate ring file kept old roots for comparing checkpoints.

## Options

The sizes are computed for one year of 5 s rounds, which is 6.3 million heights.

| Option | Size | Verdict |
| --- | --- | --- |
| Keep every history record | About 4.5 GB | The frontier in each record is redundant. |
| Keep the whole tree | 404 MB | Fastest paths, but backfill and repair must handle inner nodes. |
| A flat file of leaf hashes | 202 MB | A path hashes the whole file, or needs a second file of subtree roots. |
| **Pages of 1,024 leaves, each with the frontier before it** | 204 MB | Chosen. |

A page alone yields the frontier of each of its heights, which is what the existing path algorithm reads from a record. The root of its last height authenticates all of it, so a node backfills from its own state downward. Whole pages are records of a `HeightLog`, and get its checksums and repair. With 256 leaves a path would hash a quarter as much, but a year's backfill would take 24,600 round trips instead of 6,160. Paths use records where those exist, so the hashing is rare.

My first design stored incomplete pages in that log too. Telling them from whole ones then needed a read of every page at each start. They are now in one small file, and the missing heights follow from the log's own damage tracking.

After an upgrade without any archive, every node lacks the early leaves for ever, and all ask the same seeds. The interval between requests therefore grows to 10 minutes.

## Retention

`compute_retention_plan` is a pure function of the segment sizes and of what readers hold. An explicit `retained_blocks` turns the default of 16 GiB off, because an operator who set it has sized the disk for it.

A publisher's hold first ended altogether below 4 GiB of free space. One missing byte then deleted every unpublished block beyond `retained_bytes`, which can be weeks. The options once the disk is full, by reasoning only:

| Option | Loss | Verdict |
| --- | --- | --- |
| Keep the oldest, and drop from the middle | What exceeds the disk, less any blocks that peers still retain | The newest blocks must stay for recovery and for peers, so peers with default settings have nothing that this node lacks, and the loss is equal. A hole in a log also counts as damage, so backfill would fill the disk again, unless a new durable marker excluded it. |
| **Prune the oldest, only as far as the disk needs** | What exceeds the disk | Chosen. It needs no state, and the node's range stays contiguous. |

The free space and the alert's metric were updated after each step of the publisher. A write that blocks, as on a lost network file system, froze both, so the disk would have filled without an alert. Another thread now updates them.

## Below a lost block

Backfill verified each block against its child, and so stopped for good at a block that nobody had. A history record names its block, and the leaves verify any record, so only the position of the next stored block was missing. Probing 16 heights for each turn of 30 s would take a day for a hole of 46,000 heights. A peer now names its last block up to a height, and a store's tables are searched by segment.

That block's commit certificate is in its lost child, and its validators are long forgotten. Keeping the sender's copy would let a faulty peer plant a false one, for which others would ban this node. The node stores one without signers instead, and replaces it if the child arrives. No proof for a client uses it.

The first test of this exposed two more faults. A correct peer's refusals of the lost blocks ranked it below a silent peer, so it was never asked for the lower ones; each turn now starts a new ranking. And a commit certificate of the previous epoch alone admitted a block below the tip; only hashes do now.

## Reading a store

A store's results are [imported](imported-results.md) only above a lost block. The history commits to receipts, retired IDs and finished draws, but not to the other fields, so an archive executes the blocks instead. A store's commit certificates are not stored below the tip either, since each child holds a verified one.

Published objects are immutable. A returning archive that published at once would write partial segments for a gap that it is about to fill, so it waits until the repair has stalled for two minutes.

## Cost in latency

This is not settled. Four archives shared four cores and one disk, in the dev profile, with 500 ms rounds and 1,000 transactions a second. In alternating windows of 10 s, two of them did nothing else, published the whole chain again, or backfilled nearly all of its 160 to 256 blocks. Each cell has the p99 of three windows, in ms:

| Run | Neither | Publishing | Backfill |
| --- | --- | --- | --- |
| 1 | 615, 613, 2,751 | 622, 921, 691 | 615, 1,722, 612 |
| 2 | 4,267, 633, 2,583 | 6,584, 2,173, 662 | 876, 3,450, 661 |

Other work gave the machine a load average of 85 to 450 on 32 cores, and the second run was already slow before its first window. The best windows of each column agree within 10 ms, but only an idle machine can exclude a cost.
