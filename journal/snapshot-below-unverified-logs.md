# A node refuses every snapshot below its unverified logs

[An earlier fix](paused-chain-without-a-snapshot.md) left this case open, and a model testing storage reproduced it on four processes. A needed validator lost its snapshots on a chain older than the evidence period. Its history started at height 545, and its peers' newest snapshot was of 500. It refused that one, and the chain stayed paused at 727. The bug is open.

**Cause.** Its logs count as unverified, and have no record that names the snapshot's block.

## Failed attempts

1. **Install the snapshot regardless.** With forged logs from height 193 and a true snapshot of 100, the node followed the true chain to 192, and then could not start. If a second snapshot of 200 came first, it served the forged block 195.
2. **Install it if the stored history has the root of a trusted checkpoint,** and the blocks start above the snapshot. The chain resumed on real processes. Forged records can lie above a stale checkpoint, so the rule then required the highest one.
3. **Also allow executed blocks below the snapshot,** since [one block from an archive](archive-block-prevented-a-snapshot.md) disabled that rule.

A model testing the third attempt let the genesis keys supply 68 forged blocks to such a node, and then damaged the last of them. The node installed the true snapshot, and served the forged blocks, receipts and index rows as final. The rule had inspected only the block log, but forged history records outlived their blocks, and then linked the withheld range. With all forged block segments lost, the second attempt served a forged receipt too.

Both were undone, because a forged receipt is worse than a pause that deleting one data directory ends. A checkpoint proves only the records that link to it, and a safe rule would have to withhold all others, in every log. Removing the logs was not built, since a faulty peer's old offer would then remove blocks that no other node may hold.

**Test.** `known_issue_node_refuses_a_snapshot_below_its_unverified_logs`.
