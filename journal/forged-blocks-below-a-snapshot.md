# Forged blocks below an archive's snapshot

[Withholding the blocks](unprovable-tip.md) has replaced this fix.

## Problem

A model testing checkpoints let withdrawn validators forge 13 blocks on an archive's expired tip, below its true checkpoint. After 60 s without a block, the archive installed a true snapshot. It was then synced, and served the forged blocks as final, also after a restart.
A proven snapshot [counted as the verification](checkpoints-at-pruned-heights.md) of every lower height, as if it replaced the chain. That stopped being true when [archives began to take snapshots](archive-catch-up.md) and keep their logs.

## Fix

An archive writes the height of an expired tip to `expired-height` before it may extend it. While its tip is above that height and no checkpoint has verified it, each survey asks for a history proof of the tip, in the field that proves a pinned block.
Without the proof the archive ignores every snapshot, and a proof of another block stops it. The check is repeated under the executor's lock before the installation.

| Option | Why not |
| --- | --- |
| Compare the blocks when the gap is filled | No peer may have the gap's blocks, and the archive is synced meanwhile. |
| Delete the blocks above the expired tip | They are usually true, and their results and index entries would have to go too. |
| Take no snapshot after such blocks | An archive could never pass a gap in the blocks of the archive from which it catches up. |

## Cost

If the source of its blocks disappears and no peer retains the history records, the archive stays unsynced until an archive returns or its operator deletes the file. An archive that executed no block above its expired tip needs no proof.

## Evidence

`archive_distrusts_the_blocks_above_its_expired_tip_until_it_reaches_a_checkpoint` and `downloads_a_snapshot_above_an_unverified_tip_only_with_a_proof_of_that_tip`.
The tester's script needs forgers of the previous release, which cannot run a new chain of version 3, so I ran a copy that creates the devnet with that release.
The archive took no snapshot and stayed unsynced, also after a restart; without forgers it synced (one run each). While unsynced it still served the forged block, until [a later fix](unverified-blocks-were-served.md).
No run on real processes had a peer that could prove the tip.
