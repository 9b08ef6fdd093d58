# A pruning node could not prove the heights that it indexed

## Problem

A review of changed tests found that one had been given 100,000 retained blocks to make it pass. A model testing histories then showed the bug behind that: with only a pruning indexed node, `account balances --height` and `account statement --to-height` failed for a height that the index held.

## Fix

A client verifies a past balance with the history entry and the header of the next block. Pruning deleted both.

The review proposed to retain the history records, and that was my first version. It was not enough, since the header comes from `/v1/blocks/{height}`. The restored test would not have shown that, because its client also has an archive.

Pruning now keeps the history records from `first_height - 1`. The index stores each block's description, and `/v1/blocks/{height}` answers from it once the block is pruned. Released clients need no change.

## Cost and limits

One header and one history record for each indexed height, which `index_retention` bounds. Heights that an earlier release has already pruned still need an archive.

## Tests

`pruning_node_proves_every_height_that_it_indexes`. `index_survives_kills_deletion_and_snapshot_sync` prunes again. With only a real pruning indexed node, all four commands of the original report succeeded (one run).

## Blocks that an earlier release pruned

The node cannot rebuild their descriptions. A pruning indexed node of `d33159a` indexed a transfer and pruned its block. A search of every file in its data directory found the transaction's ID, but not the block's ID, its parent's ID, beacon, certificate, state root or state signature. Neither the signatures nor the hashes follow from the index's rows.

Only an archive can supply them. A download of old headers and history records into the index would be a new synchronization protocol, and was not built. A client can ask that archive itself, so `known_issue_upgraded_index_describes_no_block_that_was_pruned` stays.
