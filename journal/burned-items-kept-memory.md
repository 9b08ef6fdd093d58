# Burned items kept their memory

A model testing large data burned a random 99% of 8 million items. `state_bytes` fell from 343 to 3.9 MiB, but the memory after a restart only from 81 to 46 MiB.

**Cause.** One survivor kept the tree node of its 256 IDs: 640 bytes of hashes, nearly all of empty leaves, and a buffer of at least 256 bytes.

**Fix.** A full node of which at least half the leaves are empty stores only its other hashes, in an exact buffer. An update expands it and compacts it again. No hash is recomputed, and roots, proofs and snapshots are unchanged. All tables share the tree.

**Tests.** `survivors_among_256_burned_items_take_less_than_600_bytes` measures 450 bytes. Its first version demanded four times the state bytes, as the tester's script does, which items without names miss: they take 5.5 times theirs. `versions_match_a_plain_tree_while_nodes_become_sparse_and_dense` compares roots and proofs.

**Cost.** An update of a sparse node makes up to five allocations instead of reusing a node.

**Open.** `state_bytes` still omits the nodes, so a lone survivor pays for about a tenth of its memory: `known_issue_state_bytes_omit_the_tree_nodes_of_sparse_items`.

Version 5 leaves that open, and no code was tried. The rule would count each range of 256 assigned IDs with a live item as at least 14 items. Its activation would scan all items within one block, a snapshot's reader would need the version, and draws, offers and grants would need the same. The fee is already paid: whoever leaves one survivor in a range has bought 8,192 bytes for it. Only the bound of `max_state_bytes` on the memory is too low.
