# A pinned block that was confirmed long ago

## Problem

Models testing storage and the operator's procedures left `checkpoint = "HEIGHT:BLOCK_ID"` in the configuration, as the example file suggests. The node confirmed that block, pruned it, and
later was down for longer than its peers' retention. It then dropped every snapshot offer, because it would not jump over an unconfirmed pin, and logged nothing. The confirmation had been in memory only.

## Fix

The node records a confirmed pin in `verified-checkpoints`, and the fetcher blocks offers only for a pin above the tip.

Ignoring every pin below the tip would have ended the hang too. But a pin is also given to expose a forged chain, and a running node skipped a pruned one silently. So a pin below the tip follows
[the rules of any checkpoint](checkpoints-at-pruned-heights.md), and has their cost.

## Evidence

`remembers_a_verified_checkpoint_and_pinned_block_after_their_height_is_gone` and `remembers_a_checkpoint_and_a_pinned_block_that_a_snapshot_skips`.
In the storage tester's script the node now catches up.
