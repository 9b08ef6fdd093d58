# One block from an archive made a node refuse a snapshot

A model testing the core found this gap in [an earlier fix](snapshot-below-unverified-logs.md). A needed validator lost its snapshots on an old chain. Its blocks started at 1409, and its peers offered the snapshot of 1000. An archive supplied the first blocks and stopped. The node then refused the snapshot, and the chain stayed paused.

## Cause

The rule required the block log to start above the snapshot. The node had restarted at genesis, and had stored block 1.

## Fix

The rule now requires that the log has no block from above the tip up to the snapshot. The executed blocks need no proof, because the installation withholds them as an unlinked range.

## Cost and limits

The check reads the header of each segment of the block log. A damaged record counts as absent. A node that already has an unlinked range still refuses the snapshot. By reading, that includes one that crashes during this installation, before the snapshot is published.

## Tests

`installs_a_snapshot_between_forged_executed_blocks_and_logs_with_a_checkpoint` fails without the fix, and checks that no forged block is served. `checkpoint_admits_no_snapshot_above_an_unexecuted_block` covers the refusal. In the original case the chain resumed (one run; in a second, the node stored no block from the archive, so the case did not arise).
