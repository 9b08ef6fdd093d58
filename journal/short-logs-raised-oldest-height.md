# Short logs raised a node's oldest height

A model testing unreleased storage fixes restarted a pruning node from a copy of its running data directory, in which the snapshots had been copied last. The node then stated an `oldest_height` of 61 instead of 1, although it still had the older blocks. That height is durable, and the node neither scrubs nor repairs the results below it.

Recovery took any snapshot above both the blocks and the results for an [interrupted installation](published-blocks-reported-as-pruned.md). A copy, or two lost or unreadable last segments, look the same.

An installation now creates the file `installation-pending` first, and recovery draws that conclusion only if it exists. `logs_that_end_below_the_own_snapshot_do_not_raise_oldest_height` tests it. Each installation costs one more atomic write.
