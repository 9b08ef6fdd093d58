# Restored validators forked the chain

## How it showed

A model testing finality found it on real processes. Of four validators, one had crashed, and two were restored from disk snapshots of about that height. The three finalized a second branch within 2 s. A final payment vanished, and beacons that were already public decided draws again. That happened with the fourth validator down, and also with it running, connected and far ahead.

## Cause

The [fallback](restart-fence.md) treated the three like the survivors of a mass crash. It looked only for the node's own later signatures, which a pruning peer no longer has in blocks. It ignored that a peer was ahead, and even shortened its wait to 2 s, because most neighbours were at the same old height.

## Fix

There are three rules.

1. **A proof stops the fallback.** A verified block outline or snapshot anchor above the height in progress means that a quorum has voted later. Correct validators never vote below their signed height, so no correct quorum can need this node's vote here.
2. **A claim delays it.** A peer's status is unverified, so it suspends the fallback once for each height, for the stall timeout or 15 s. At first each node's wait began whenever the liar chose. A model testing this fix exposed a liar to one validator after another, and so held a restart up for 60 s. No wait now lasts beyond twice that time after the node's start, and one rerun resumed after 28 s.
3. **A copied log is incomplete.** The log stores its own inode number, creation time and disk serial number, and gets a new file at each start. This needs no peer.

## What was rejected

All of this is reasoning, and none of it was built.

| Idea | Why not |
| --- | --- |
| Let a proof of the height in progress stop the fallback too | A faulty collector can hold the only commit certificate, show it in an outline, and withhold the body. Nobody would then vote again. |
| Store the proven height as the log's signed height | It is durable for free, but raises the height below which own signatures are no evidence. |
| Take a running download as the proof | A minority's offer is downloaded only after 10 s, or 60 s with an index. |
| Compare the file's change time with its last write | It would catch an overwrite in place, but `chown -R` or a relabelling on a third of the machines would prevent a mass restart. |
| Bind the log at `init` | A testnet and many operators create keys on one machine and launch on another. No validator could vote at height 1. |
| A new header version | The previous release would refuse the log. The identity is in a spare sector, which that release ignores. |

## What remains, and why

A volume that is rolled back in place keeps all three values. If no reachable peer is ahead, then the node's disk, its hardware and every message that it gets are those of an execution in which the machine crashed at the time of the snapshot. In that execution it must vote, or no mass restart would ever end. So no rule in the node can separate the two; only a counter outside the volume could, such as a TPM's. With the log restored through a hard link, which keeps the inode, the fork with the fourth validator down still happens on real processes.

A model testing this fix showed that fork in two more conditions. It wrote a backup from the same run over the log, which keeps the inode too. The log is now compacted from 128 KiB instead of 8 MiB, which shortens that window on an idle chain from hours to about 30 heights, and does not close it. It also connected an observer that was ahead. A validator takes neither a status nor blocks from a guest, so that is no evidence; accepting the claim alone would only let anybody delay a restart.

The proven height is in memory, so a restart forgets it until a peer shows it again.

## Cost

- A liar can keep a restarted validator from voting for 30 s with the default timing, instead of 2 to 15 s.
- A key directory that moves to another file system during a pause needs `dervanta recover`. A copied devnet does that by itself, if all of its logs are copies.
- The log is rewritten at each start, and more often with small blocks. The same model ran `recover` as root, and the service could not open the new file, which now gets its directory's owner (`recovery_leaves_the_log_to_the_owner_of_its_directory`).

## Tests

`restored_quorum_does_not_fall_back_beside_a_peer_that_proves_a_later_height`, `only_a_proof_above_the_height_in_progress_prevents_the_fallback`, `unproven_claims_delay_the_fallback_by_one_claim_timeout` and `late_claim_suspends_a_fallback_that_has_finalized_nothing` each fail with their rule disabled. `no_claim_suspends_the_fallback_beyond_two_claim_timeouts_after_the_start` has the bound. `marks_a_restored_copy_until_recovery_and_keeps_its_records` covers the third rule, and `known_issue_volume_that_is_rolled_back_in_place_passes_for_current` shows the remainder. The comparison of serial numbers has only a unit test; no real volume was restored.

On real processes, the case with the fourth validator down now stays paused. The case with it running needed a changed set-up, because a node no longer prunes once `--archive` and `--index` are merely omitted. With their files deleted too it shows no fork, both for a copied log and for one that is restored through a hard link, where only the first two rules apply.
