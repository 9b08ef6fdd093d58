# A validator without an intact snapshot kept an old chain paused

A model testing the operator's tools stopped one of four validators, and damaged both snapshots of another, on a chain older than the evidence period. That node stayed at height 0, and the chain stayed paused.

**Cause.** Its tip fell to the expired genesis, so its own logs counted as unverified. It then refused every snapshot that was not above them, and a paused chain has none. [Removing the proof of the tip](unprovable-tip.md) was wrongly thought to have ended this.

**Fix.** The node also takes a snapshot whose block its logs name. The stored blocks above then extend a proven state, as a peer's would.

| Option | Why not |
| --- | --- |
| Truncate the logs at the snapshot | A faulty peer's old offer would delete blocks that no other node may hold. |
| Keep `expired-height` at the snapshot | A checkpoint at the tip clears it while other records still lie above. |

**Cost.** The comparison follows the download, so each refused height costs one. A node whose logs start above every offered snapshot [still waits](snapshot-below-unverified-logs.md) for a higher one.

**Evidence.** `node_without_a_snapshot_installs_one_that_its_unverified_blocks_extend`. The finder's script now resumes the chain (one run).
