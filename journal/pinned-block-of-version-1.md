# A pinned block of version 1 prevented snapshot sync

A model testing the upgrade started an empty node with `--checkpoint HEIGHT:BLOCK_ID` of a true block of version 1, which all of its pruning peers retained. The node stayed at height 0 and logged no cause.

**Cause.** A node jumps over its pinned block only once that is proven. The history entry of a block of version 1 has no ID, and its commit certificate is verifiable only within an epoch of the local tip. Every offered snapshot was above the block.

**Fix.** If a survey does not prove the pinned block and the tip has version 1, the node follows parent IDs down to it from a certified block, [as for an anchor](lagging-validator-in-the-upgrade.md). Another ID at that height stops the node. It logs `pinned_block_unproven` while it ignores every offer.

Accepting the linked block in the repair of damaged blocks was rejected, because that would pass on a block with an unverified commit certificate.

**Cost.** One request for each header between the pinned block and the certified one, and at least one more survey.

**Test.** `descendants_confirm_or_contradict_a_pinned_block_of_version_1`, with a peer before and after the first block of version 2. In the tester's script the node now syncs (one run).
