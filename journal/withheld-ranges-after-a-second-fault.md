# Withheld ranges failed after a lost snapshot or a restored backup

A model testing synchronization found three bugs in [the withholding of unverified blocks](unprovable-tip.md).

## The index served forged rows

A node executed forged blocks, installed a true snapshot, and lost it to a flipped bit. It then executed the true chain from genesis, which removed the range, but its index continued after the forged rows. It answered 200 for 20 of 20 forged transactions.

The index had never compared its blocks with the chain's. It now serves no history until the chain has the ID of its last block, and quarantines its newest partition while the IDs differ. For that it stores the headers of version 1 too.
Keeping the range for the index would not have covered an `index/` on another volume that outlives its data directory.

**Cost.** An index that is ahead of a recovered tip answers 503 until the chain has caught up. Rows of earlier releases have no header, and are not compared.

**Test.** `index_discards_its_forged_rows_once_the_chain_has_other_blocks`.

## An archive did not start

With the same fault after the repair of its gap, recovery executed the forged range and failed at the true block above it.

The first fix stopped the replay there. It passed its test, but the real node exited as soon as a peer sent the same block.
Recovery now executes no block of a range that the next stored block contradicts, and removes that range's snapshots. Peers' blocks then overwrite it.

**Cost.** A restart within the range repeats its download.

**Test.** `true_blocks_replace_a_forged_range_whose_snapshot_is_lost`.

## A true backup counted as forged

A backup of a running node copies the blocks, the history and the results in turn, so its last heights have results only. Their range had no block ID, which counted as a mismatch, and it hid the child of the range below.

The range now ends at the last height with an ID. The node removes the results above it and their digests, which would have authenticated a forger's copy.

**Cost.** Those few results return only with their blocks.

**Test.** `links_logs_that_end_at_different_heights`.

## No bug: a stale `expired-height`

A crash between a snapshot's installation and the removal of that file leaves it below the snapshot. By the code, the node then only distrusts more heights, until its checkpoint matches again.
