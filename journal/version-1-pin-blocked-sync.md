# A pinned block of version 1 prevented every later sync

A model testing the operator's tools kept the `--checkpoint HEIGHT:BLOCK_ID` of an upgrade from version 1, and deleted the node's data. The node stayed at height 0 beside two archives, and logged `pinned_block_unproven`.

No snapshot may jump over an unproven pin, and the only accepted proof was a history entry with a block ID. The entries of version 1 have none, except the last.

A proof that the pinned height has such an entry now permits the jump. The pin stays pending, so the node signs nothing. It then takes the last ID of version 1 from the history, and follows the parent IDs in peers' headers, or in a history store. Ignoring such a pin would have been simpler, but a false one must stop the node. If nobody has those headers, the node follows the chain without voting, and `checkpoint_uncompared` says to remove the pin.

Reading this code showed a second bug: installing any snapshot recorded a pin below it as verified, even a pin below the old tip that nothing had compared. That now needs a peer's proof.

The tests are `node_without_data_syncs_past_a_pinned_block_of_version_1_and_compares_it` and `store_compares_a_pinned_block_that_the_tip_has_passed`.
