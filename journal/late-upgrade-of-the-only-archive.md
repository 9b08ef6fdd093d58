# The only archive lost old proofs if it was upgraded late

Models testing upgrades and synchronization started the only archive after its peers had pruned its next block.

## Version 1 had no history

The archive held all 261 blocks of version 1, but answered 503 for their beacons, and `unknown` for a quarter of their receipts. Only the execution of the first block of version 2 yielded their history records.

Those records depend only on the state of version 1 and on its last height, so the archive now computes them at its highest block of that version. In the finder's script, every beacon, block proof and receipt is then served (one run).
Test: `recomputes_the_history_of_version_1_without_the_first_block_of_version_2`.

## Every old block was withheld

With a checkpoint, the archive [withheld](unprovable-tip.md) all blocks of the earlier release, and no node had the ID for a pin. It had no history record of version 1 to compare, and peers of d33159a had pruned those of the gap.

- It now fetches the history record of the range's last height too: `history_record_of_a_peer_links_the_blocks_of_version_1`.
- It accepts a state signature in its own headers from a group that its current state shows to be bonded, as a client would: `signature_of_a_bonded_group_verifies_withheld_blocks` and `signature_verifies_no_other_block_and_none_at_an_old_tip`.

No stored header signs the last block, which stays withheld without its history record. Once the groups' bonds have unlocked, only a pin remains.

## Open: data that no node has

- **Draw proofs of version 1.** Their records enter the history in the first blocks of version 2. The root of each such list also covers the draws that this block's transactions and beacon finish, so the old state does not determine the paths. Longer retention at peers would only move the deadline. `draw verify` still works, and `draw export` does not.
- **Proofs below a gap that peers of d33159a have pruned.** A path to a current root needs hashes of subtrees that include the gap. A later record holds only the hashes of larger subtrees, which cannot be split.
- **Blocks that an earlier release indexed on a pruning node.** It indexed no header, and pruned the block with its history record. An archive serves them. The index does not fetch them, nor add the headers of the few blocks that are still retained at the upgrade.

Their expected failures are in the chain's `late_upgrade.rs`. An archive that is upgraded first and keeps running avoids the first two.
