# A snapshot that cost the index its history

## Problem

A model that reviewed the causes of data loss stopped a pruning node with an index for 100 heights. Every peer still had the blocks. The node took a snapshot, because that was fewer bytes, and `first_height` rose from 1 to 121.

Reading the fetcher showed a second way to the same loss. Its 10 s stall timeout ran from the last block, so it had always expired after a partition or a suspension, before any peer had been asked.

## Fix

A node with an index ignores the cost. It measures the tip's progress only between surveys that found a snapshot above it, and counts at most 8 s for each interval. It takes the snapshot after 60 s without a block, or 10 s if no respondent claims the next one, or if [a minority serves blocks too slowly](slow-blocks-after-a-snapshot.md).

"No respondent has the block" no longer starts the download at once on such a node. A survey ends 750 ms after half of the sample has answered, and can miss the only archive.

A node that starts at genesis keeps the old rules until it is synced. It has no history to lose, and would otherwise execute the whole chain whenever an archive is among its peers.

## Cost

An indexed node that was down for a month executes that month if an archive serves it. Deleting its data directory makes it take a snapshot.

## Tests

`indexed_node_takes_blocks_that_most_peers_retain_however_slow_they_are`, `indexed_node_does_not_count_a_partition_as_a_stall` and `indexed_node_downloads_snapshot_when_blocks_are_pruned_or_it_is_new`, in virtual time. On four real nodes, the original outage left `first_height` at 1 (one run).

## A start without the option

A model testing storage repeated the outage, and then started the node once without `--index`. The node deferred its pruning, but took the snapshot, which cleared the logs that the deferral protects.
The fetcher and the deferral had different conditions. Both now use `has_index_history`, which also counts an `index/` directory from height 33. Until `index/` is deleted, such a node catches up as slowly as an indexed one.
Its test is `protects_an_index_history_without_the_option`.
In the tester's script `first_height` stayed 1 (one run).
