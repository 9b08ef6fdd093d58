# The upgrade kept a forged snapshot

[verified-store.md](verified-store.md) accepted this limit, and a model reviewing the accepted limits listed it as a wrong answer. `dervanta upgrade` trusted every stored descendant of an unexpired checkpoint. A forged snapshot whose 32 history entries include the checkpoint is such a descendant, although the node has checked no certificate of those heights. A snapshot at the checkpoint's own height passed by its block ID, which does not commit to its state.

The descendants now end at the first height that a peer's snapshot can have skipped: one up to the newest snapshot without both its block and its results. That alone was the first plan, but version 3 backfills and executes such blocks without checking their certificates. It also records the height of its last installed snapshot, which therefore ends the descendants too. A snapshot needs a verified child, or results that the node computed. Checking the certificates again would need a verified state below the checkpoint, which a pruning node lacks.

The upgrade cannot tell a true snapshot from a forged one, so it now also refuses a node that downloaded a true one at or above the checkpoint, or has pruned or lost a block there. A later checkpoint, or a pin of its newest block, resolves that. A node that stopped between a snapshot's installation and its next block needs `--allow-rollback`.

The test is `checkpoint_verifies_no_snapshot_that_a_peer_supplied_at_or_above_it`.
