# A node voted below its checkpoint, and without comparing it

A model testing the operator's tools rolled three of four validators back to height 1, and started them with the true checkpoint of height 13. They finalized a second block 2. It also started a validator with a false pin at a height that no peer retained. That node logged one warning, voted, and served current state.

## Cause

Each source of checkpoints had its own path. Only a URL's height reached the restart fence. A pin was compared before a block's execution, and a root of trust up to 250 ms after its publication. Nothing consulted the list of checkpoints that could not be compared. A node with both `--checkpoint` and `--checkpoint-file` dropped the older one.

## Fix

`CheckpointSources::poll_checkpoints` publishes one value, `PendingCheckpoints`, before any component starts. While it is not empty, the replica signs no vote, proposal or share, and the node is not synced. The writer compares the block of a checkpoint's height before it stores it. None of this enters the safety log, so removing an option is enough to recover. A new confirmation withdraws the earlier one, or a typing error would block the node until a restart. So does the deletion of its file (`deletion_withdraws_a_mistaken_confirmation`).

| Option | Assessment |
| --- | --- |
| Report the highest checkpoint to the fence as a proven height | The fence allows votes at the proven height itself, and does nothing once it is final. The height would also be durable. |
| One rule for every pending checkpoint | Chosen. Above the tip, the node is certainly behind. At or below it, the chain is unverified. |
| Also accept only blocks that the checkpoint's history proves, as a suspended node does | Left out at first, because a false checkpoint would then stall a node instead of stopping it, and a pin has no history. See below. |

## A fork below the checkpoint

A node could therefore still store the certified blocks of a fork below its checkpoint, and serve them as history until it reached that height and exited. It also installed a fork's snapshot. With a pin that a correct peer had proven, it then never noticed.

`ChainWriter::check_checkpoints` now refuses a block below a pending checkpoint until its ID is proven, whatever its source. The executor keeps that block and repeats it. The sync service gets the IDs from history proofs, or for a pin from the headers above, and holds a verified snapshot until its anchor or its history is linked. All of that uses existing messages.

| Option | Assessment |
| --- | --- |
| Suspend the node, and fetch its blocks as for an expired tip | It replaces the ordinary catch-up, and does nothing for a pin. |
| Store the blocks, and hide them from readers | Every route, the index, the publisher and the peers' server would need the rule. |
| Admit only the offers whose anchor is already linked | Peers can replace their snapshots faster than a link and a survey take. |
| Fetch only IDs, and check them in the writer | Chosen. |

`node_stores_no_fork_below_its_checkpoint`, the three tests after it and `unexpired_tip_takes_no_certified_fork_below_its_checkpoint_from_a_store` show it.

A false root of trust above the tip now stalls the node, which logs `checkpoint_uncompared` each minute. So does a pin above the chain's tip. A pin costs a second download of each header below it, and about 120 bytes of memory for each. A node that has only a history store waits until that has published its checkpoint's height. Blocks that the node had stored before it got the checkpoint stay until it compares them, and the history names no block of protocol version 1.

## Tests and cost

The tests are in `node-core/src/sync/tests/pending_checkpoints.rs`, and `pending_checkpoint_prevents_the_fallback_and_leaves_no_record` covers the replica.

A node that installs a snapshot above its checkpoint now downloads the history leaves down to that height before it votes, at 32 bytes a height. A node whose checkpoint no peer can compare never votes until its operator replaces it. After a mass restart, validators one block below their checkpoint need a peer that has that block.

A model testing upgrades found validators of version 2 whose configuration still had the checkpoint with which they had joined. No peer had that height's leaf, so they did not vote. Nothing at such a node can verify that checkpoint, so the upgrade's steps now remove it.
