# A replaced chain's archive refused to start

A model testing the operator's tools restarted the old chain's archive one evidence period after a relaunch. It exited with "older than evidence_period", so no old receipt was provable. No current checkpoint of that chain can exist.

`check_start` let only a validator of the stored tip start without a source of checkpoints, on the assumption that any other node exists to follow the chain. Now every node with a block starts suspended: it accepts no block, logs `checkpoint_required`, and serves its history. `only_a_node_with_blocks_starts_without_a_current_checkpoint` shows it.

The cost is that an observer which was off for a week no longer exits. It reports the cause in its log and diagnosis, and is not ready.
