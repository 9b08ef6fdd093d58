# A node voted below its checkpoint, and without comparing it

A model testing the operator's tools rolled three of four validators back to height 1, and started them with the true checkpoint of height 13. They finalized a second block 2. It also started a validator with a false pin at a height that no peer retained. That node logged one warning, voted, and served current state.

## Cause

Each source of checkpoints had its own path. Only a URL's height reached the restart fence. A pin was compared before a block's execution, and a root of trust up to 250 ms after its publication. Nothing consulted the list of checkpoints that could not be compared. A node with both `--checkpoint` and `--checkpoint-file` dropped the older one.

## Fix

`CheckpointSources::poll_checkpoints` publishes one value, `PendingCheckpoints`, before any component starts. While it is not empty, the replica signs no vote, proposal or share, and the node is not synced. The writer compares the block of a checkpoint's height before it stores it. None of this enters the safety log, so removing an option is enough to recover. A new confirmation withdraws the earlier one, or a typing error would block the node until a restart.

| Option | Assessment |
| --- | --- |
| Report the highest checkpoint to the fence as a proven height | The fence allows votes at the proven height itself, and does nothing once it is final. The height would also be durable. |
| One rule for every pending checkpoint | Chosen. Above the tip, the node is certainly behind. At or below it, the chain is unverified. |
| Also accept only blocks that the checkpoint's history proves, as a suspended node does | Not built. A false checkpoint would then stall a node silently instead of stopping it with the cause, and a pin has no history. |

A node can therefore still store the certified blocks of a fork below its checkpoint, and serve them as history until it reaches that height and exits. That takes a quorum of faulty validators. `known_issue_node_stores_a_fork_below_its_checkpoint` shows it.

## Tests and cost

The tests are in `node-core/src/sync/tests/pending_checkpoints.rs`, and `pending_checkpoint_prevents_the_fallback_and_leaves_no_record` covers the replica.

A node that installs a snapshot above its checkpoint now downloads the history leaves down to that height before it votes, at 32 bytes a height. A node whose checkpoint no peer can compare never votes until its operator replaces it. After a mass restart, validators one block below their checkpoint need a peer that has that block.
