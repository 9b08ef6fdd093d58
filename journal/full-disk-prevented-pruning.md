# A full disk prevented pruning

Two models testing capacity filled a pruning node's disk, and restarted it with a lower `retained_bytes`. Every start exited at its first write, because only a successful snapshot led to pruning.

A start now applies the retention before it writes anything, even the safety log. The index and the publisher have not stated their positions at that point, so it removes only enough to free 512 MiB and the size of two snapshots, and at first kept every snapshot with the blocks above it. On such a disk it can cost a publisher its oldest unpublished blocks, as the running node's reserve of 4 GiB already does.

The node still deletes only what a retention setting names, so a disk that is smaller than `retained_bytes` still fills. One of the two reproductions lowers only `retained_bytes`, with rounds of 200 ms, where the default `retained_blocks` of 3,200 alone exceeds its disk. The first fix left that node exiting, because an unconditional precedence of `retained_bytes` would have changed what devnets retain. A start on a full disk now lowers that default to 128 heights, which receipt lookups need, for the life of the process. An explicit `retained_blocks` stays. If a later start finds enough free space, the usual default returns, and can fill the disk once more.

`full_disk_is_pruned_to_the_retention_before_a_start` and `full_disk_lowers_only_the_default_of_retained_blocks` test it.

## Behind a stalled index

A model testing the operator's tools filled the separate disk of an index. Pruning waited for that index until the data disk was full too. Every later start exited, even without the index, because the index's old snapshot kept all blocks above it.

A start now keeps only the two newest snapshots unconditionally. A running node with less than 4 GiB free no longer lets the index defer the pruning that `retained_bytes` names. That costs a stalled index a gap in its history, where the node stopped before. `full_disk_is_pruned_above_the_snapshot_of_a_stalled_index` and `index_defers_no_pruning_on_a_nearly_full_disk` test the two.

## A disabled index, and records that stay

A further model testing those tools found two more cases. A node that was restarted without `--index` deferred pruning for 8,192 heights whatever its free space, and exited, because only an enabled index started the task that reports that space. Every node now starts it. That has no test in CI, since it needs a small file system.

An index also keeps every history record, at 555 bytes a height. The plan counted the oldest of those as freed, although it never removes them, so after about a million heights a start on a full disk pruned nothing. The tester emulated that age by padding a segment. The plan now counts only what it removes: `history_records_that_stay_free_no_space`.
