# A forged record above a damaged block linked a withheld range

A model testing [an undone fix](snapshot-below-unverified-logs.md) found that the code before it had a related bug. A node with true blocks from height 993 lost its snapshots, and executed 68 blocks that expired keys had forged. One bit of block 68 then flipped. After a true snapshot, the node served forged blocks, history entries and events as final.

**Cause.** Recovery keeps the records above a damaged block. The installation took all of them for one chain, and judged it by the highest, which was true. The forged history record 68 thus counted as verified, and linked the withheld blocks 1 to 67.

**Fix.** The first record above the tip and its stored descendants form an unlinked range of their own, unless they reach the snapshot. The search follows a height's history record, or else its block. The first version required that this record extends the tip, and failed on real processes at a tip of height 0, which has no history record.

**Cost.** An installation above unverified blocks reads those records once. True ones that end at a gap stay withheld until the gap is filled, or their last block is pinned. A model testing the fix showed that on an honest archive with lost snapshots and three damaged records that no peer had: its histories answered 503 until the pin.

**Open.** The search ends at a height that has lost both its block and its history record, so forged records above it still pass. A range for each run of records was not built: it would also withhold an archive's true history below each old gap.

**Tests.** `withholds_forged_records_between_a_damaged_block_and_true_ones`, `withholds_forged_records_whose_blocks_are_all_lost` and `known_issue_forged_records_above_a_wholly_lost_height_are_served`. On real processes, none of the finder's 14 nodes served a forged record (one run each).
