# Checkpoints at pruned heights

## Problem

A model testing safety restarted a pruning node on a forged chain with a true checkpoint. The node had pruned that height, skipped the comparison, and stayed `synced` and `voting`.
It retains 11 to 21 minutes of history, and a checkpoint is valid for 7 days, so this was the normal case.

## Fix

A checkpoint stays pending until one of these verifies it:

1. The local history root of its height matches. Before pruning, the node copies each root and block ID to `pruned-roots`, a ring of one evidence period.
2. It is listed in `verified-checkpoints`, which an earlier run wrote.
3. A higher trusted checkpoint has matched in this run, or has proven an installed snapshot, which on an archive [needs more](forged-blocks-below-a-snapshot.md). All trusted checkpoints are on one chain.
4. It has not expired, and its groups or their successors [certified a local state](checkpoint-option-after-an-upgrade.md).

While one is pending, the node is not synced and serves no checkpoint. If its height is below the tip, the node also leaves consensus and asks its URLs for a higher one. Without a URL
nothing could ever verify it, so the node refuses to start and names the option.

| Option | Why not |
| --- | --- |
| Compare the checkpoint's group keys with the local key log | Every node could do it, but a forged chain has the true keys until they rotate. The tester's forgery would have passed. |
| Ask a peer for a history proof | Only archives have one. The forgers are peers too, and a true archive proves nothing under a forged root. |
| Only refuse to start | A validator whose `checkpoint_file` is renewed daily would fail at most restarts. |
| Retain the history records for an evidence period | About 700 bytes for each height instead of 72. |

The entry in `verified-checkpoints` is written before a snapshot is installed. That seemed safe after a crash in between, because the entry counts only if the height cannot be compared. [It was not](checkpoint-verified-before-its-snapshot.md).

## Cost

8.7 MB of disk by default, and two fsyncs for each snapshot. The previous release stored neither file, which [affects the upgrade](checkpoint-option-after-an-upgrade.md).

## Evidence

`compares_checkpoints_and_pinned_blocks_with_pruned_heights`, `refuses_to_start_with_a_checkpoint_that_nothing_can_verify` and
`stays_out_of_consensus_until_a_url_verifies_a_higher_checkpoint`. In the tester's script the node now exits with the history mismatch.
