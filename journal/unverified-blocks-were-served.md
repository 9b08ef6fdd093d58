# Unverified blocks were served

## Problem

A model testing checkpoints let withdrawn validators forge blocks on a node's [expired tip](expired-tip.md), below its true checkpoint. The node was not synced, but served those blocks as final, with their beacons, events and stale state.
Only the checkpoint's own height reveals such a forgery, and only reads of current state depended on that.

## Fix

While the node stores any record above `expired-height`, one middleware answers 503 `not_synced` on every route with chain data. It checks before and after the handler, since a long poll can outlast the arrival of a block.
Event streams end, the status describes the expired tip, and peers get no higher block. The height is loaded before the API starts.

A restart without the checkpoint used to remove the file if the forged tip was recent. It now stays until the chain contains a checkpoint that was current in this run, or a confirmed one.

| Option | Why not |
| --- | --- |
| Keep serving the heights up to the expired tip | Their proofs lead to the unverified state, and each route and index query would need a rule of its own. |
| Prove each block against the checkpoint before executing it | Block responses carry no such proof, and the history has no block IDs of version 1. |

## Related defects

Models reading the code suspected four more. Each was real.

| Defect | Fix | Test |
| --- | --- | --- |
| A damaged block lowered the tip to the expired height, so an archive took a snapshot above later forged records without any proof. | It takes none until it has executed all stored heights. A pruning node takes only one that removes them. | `takes_no_snapshot_that_would_keep_unverified_records_above_the_tip` |
| Each block needed a new [proof of the tip](forged-blocks-below-a-snapshot.md), so a peer that sent true blocks slowly prevented every snapshot. | The proof of a recent tip starts the download, during which the node accepts no block. It then waits up to 120 s for the proof of its tip. | `freezes_an_unverified_tip_that_advances_during_every_survey` |
| `pruned-roots` kept forged roots, which would contradict a true checkpoint after a snapshot. | It omits unverified heights. | `keeps_no_pruned_root_of_an_unverified_block` |
| Release `d33159a` wrote no `expired-height`, so its archive could take a snapshot above forged blocks after the upgrade. | An archive without `expiry-tracked` that starts below a checkpoint records height 0, [if that release has evidently extended an expired tip](upgraded-archive-never-caught-up.md). | `archive_of_the_previous_release_distrusts_its_tip_below_a_checkpoint` |

## Cost and limits

- A node that was down for over 7 days serves no data until it has reached its checkpoint. For an archive that includes its old history, and for a new archive the whole replay.
- `/v1/status` does not show the progress of that catch-up, and describes genesis after a restart within it.
- A node that followed a forged chain under `d33159a`, and gets no checkpoint after the upgrade, cannot notice that.
- After a snapshot, `/v1/state` [still described the replaced chain](certificate-of-a-replaced-chain.md).

## Evidence

`serves_no_data_while_blocks_above_an_expired_tip_are_unverified` and `withholds_a_block_above_an_expired_tip_until_a_current_checkpoint_verifies_it`.
On real processes, a node executed 13 blocks of a second chain below its true checkpoint. Before the fix it served a block, a beacon and an account, and after it answered `not_synced`, also after a restart without the checkpoint (one run each).
The related defects were confirmed by reading, and none was run on real processes.
