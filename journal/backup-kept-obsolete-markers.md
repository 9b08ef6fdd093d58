# The documented backup kept obsolete marker files

A model testing the operator's tools backed up an archive while it caught up from an expired genesis, and again once it was synced. The restored node reported height 0, and answered 503 for all blocks.

**Cause.** The second `rsync` deleted nothing, so `expired-height` and `checkpoint-required` stayed in the copy.

**Fix.** It now deletes files at the top level only. A plain `--delete` would also empty the backup after the node had lost its blocks. The change is in the manual, so only the finder's script with the new command checks it.

The same tester showed a node stuck in three more ways: with a backup older than the evidence period, as an indexed node without an intact snapshot, and as a needed validator without one.
The first two waited for a proof of their tip, and ended with [that rule](unprovable-tip.md). The third needed [a fix of its own](paused-chain-without-a-snapshot.md).
