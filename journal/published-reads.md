# Proving pruned heights from a history store

## Problem

A node read `history_urls` only to fill its own logs. After the loss of every archive, nobody could prove an old receipt until a new archive had executed the whole chain, although the store had every record. An index of version 2 also listed transactions of pruned blocks whose headers it had never stored.

## Options

These are compared by reasoning; nothing was measured.

| Option | Verdict |
| --- | --- |
| Clients read the store | Each SDK and the explorer would need zstd, the segment format and whole result records. |
| Copy the records into the data directory | It needs a second retention, and a client's request could then fill the disk or stop the node by a failed write. |
| **Read, verify and cache in memory** | Chosen. No route and no client changes. |

## What verifies a record

A history record is compared with the node's permanent leaf. A new node may lack that leaf, and then builds the path to its own root from the store's records. The record names the block and commits to the receipts, retired IDs and finished draws, as for [imported results](imported-results.md).

Three things have no hash in that record. A block's certificate is replaced by the one in its child. A block of version 1 is reached by parent IDs, 128 for each request. A ticket list of version 1 is compared with its draw's later record.

A pruning node does not know where a draw finished once it has left the state. The publisher therefore writes one small object for each draw. That is only a hint, which the verified results confirm. The draws of one block are hard links to one file, so they cost two fsyncs and not two each.

## Isolation

A read runs against memory, then the disk, and only then the stores, each in its own pool and queue. Sharing the disk's pool would let a dead store, with its 10 s timeouts, delay local reads. Submissions never ask a store.

## Not served

Draw events have no hash, so event streams stay local. A block's `fee_recipient` is null if its proposer has left and the node never saw it, because the bond can be in any block.
