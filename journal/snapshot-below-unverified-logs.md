# A node refused every snapshot below its unverified logs

[An earlier fix](paused-chain-without-a-snapshot.md) left this case open, and a model testing storage reproduced it on four processes. A needed validator lost its snapshots on a chain older than the evidence period. Its history started at height 545, and its peers' newest snapshot was of 500. It refused that one, and the chain stayed paused at 727.

**Cause.** Its logs counted as unverified, and had no record that names the snapshot's block.

**Failed attempt.** Installing the snapshot regardless is unsafe. With forged logs from height 193 and a true snapshot of 100, the node followed the true chain to 192, and then could not start. If a second snapshot of 200 came first, it served the forged block 195.
Removing the logs instead was not built, since a faulty peer's old offer would then remove blocks that no other node may hold.

**Fix.** The node takes the snapshot if its stored history has the root of its highest trusted checkpoint, which proves the logs. The first version accepted any checkpoint, and a model testing it noted that forged records can lie above a stale one. A validator whose stop has paused the chain usually holds that height. Its blocks must start above the snapshot, and it must have no unlinked range, so that all of its records are of one chain.

**Limit.** A node whose logs end below the checkpoint still waits. It would need a peer's proof of its last block, [which failed before](unprovable-tip.md).
The same model showed that the node also waits once an archive has supplied block 1, so the chain stayed paused after that archive stopped (three runs). [A later fix](archive-block-prevented-a-snapshot.md) withholds those lower blocks instead.

**Evidence.** `installs_a_snapshot_below_unverified_logs_that_contain_a_checkpoint`, and `known_issue_node_refuses_a_snapshot_below_its_unverified_logs` for the limit. On real processes the chain resumed, also with a kill just after the installation (one run each).
