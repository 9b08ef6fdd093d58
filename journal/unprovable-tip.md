# A new archive could not pass another archive's gap

## Problem

A model testing upgrades started a node with `--archive` on a chain older than the evidence period whose only archive had a gap. It executed the blocks up to the gap, and stayed at height 40 of 719.

Such a node [needed a proof of its tip](forged-blocks-below-a-snapshot.md) before it took a snapshot, or forged blocks would have outlived that snapshot. The proof needed the history records of the gap, which no node had.

## Fix

The node takes the snapshot without a proof. It first writes its unverified heights and their last block ID to `unlinked-ranges`, and the store returns no record of those heights.
The ordinary repair descends through the gap. Once the block or the history record above the range names that ID, the range is served. The index serves no run that overlaps a range, and rebuilds its records instead of taking the difference from a withheld ledger.

That removed the proof of the tip from the fetcher, with both freezes of the tip and three timeouts.

| Option | Why not |
| --- | --- |
| Move the records to another directory | Three logs, the snapshots and the index would have to move atomically, and back again once they are linked. |
| Delete them | They may be the only true copy. |
| Exit on a proven forgery, as before | The node's tip is true by then, and its other heights are useful. |

If the snapshot is lost, or a crash precedes its publication, recovery returns to the unverified tip. The start then restores `expired-height` from the range.

The first version left the index waiting for ever after a forgery, since the true next block was stored but did not extend its state. `index_serves_no_forged_row_and_continues_above_the_forgery` showed that.

## Cost

- Linking fetches the gap's history records or blocks one by one, where a proof took one round trip.
- Below a gap that no node can fill, the range stays withheld until the operator pins its last block.
- One forged block costs its whole range, which the node does not download again.
- A damaged `unlinked-ranges` stops the start.

## Evidence

`archive_takes_a_snapshot_above_an_unprovable_tip_and_distrusts_that_tip_if_it_is_lost`, and the chain's tests in `linking.rs`.
On six processes, a new indexed archive was not synced after 120 s before the fix. After it, the archive was synced in 53 s, its index continued above the gap, and a pinned block released its first heights (one run each).
