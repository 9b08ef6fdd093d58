# A backup from before the first start forked the chain

A model testing the core copied the key directories before the launch, and later restored a quorum from them with empty data directories. Those validators finalized a second chain from the genesis.

## Cause

Only a node's first start bound the safety log to its file. [An earlier fix](restored-validators-fork.md) had exempted the empty log, so that keys could move before a launch. A restored one therefore claimed that its validator had signed nothing, and at height 1 the fallback starts at once.

## Fix

- The empty log is bound when the keys are created. A testnet is unaffected, since each host creates its own keys.
- The previous release's empty log is unbound, and existing backups hold it. It is now a copy if its modification time precedes its creation time, or if either is later than the genesis timestamp. `genesis register` precedes that timestamp and a restore follows it, so a ceremony that began with the previous release still launches.

## Rejected

Neither was built.

| Idea | Why not |
| --- | --- |
| Accept a copy while the genesis is recent | A restore on the first day would fork, and a late launch would still need `recover`. |
| Let `genesis verify` bind a moved log | An operator who has lost a disk may repeat it to rebuild the genesis directory. |

## Cost

- Keys that are copied, or moved to another file system, before a launch or relaunch need `dervanta recover` to vote for the first block. If a third of the validators omit that, the chain does not start until they run it. A validator that joins later waits for its restart fence anyway.
- The same applies to unused keys of the previous release that are newer than the genesis: those of a testnet that has not started, or of a machine whose clock was ahead at registration.

## Open

- A model testing the fix showed that a joiner's unused original of the previous release counts as a copy too. If it first starts in a pause that needs it, the chain stays paused until it runs `recover`. A copy by plain `cp` has the same content and times, and the fork was worse: `known_issue_unused_log_of_the_previous_release_counts_as_a_copy`.
- An original is unchanged when a node uses its copy, so no rule in the node can detect that: `known_issue_original_of_a_used_copy_passes_for_current`.
- The previous release's empty log passes if plain `cp` copied it before the genesis timestamp, and that very file is renamed into place. It is a case of [the known issue](old-backups-of-the-safety-log.md) of that release's logs with new times.

## Tests

`marks_a_backup_from_before_the_first_start_until_recovery` and `marks_an_empty_log_of_the_previous_release_that_is_newer_than_the_genesis`. Two assertions of existing tests required that a copied empty log is accepted, which was the bug; the opposite is now asserted.

On real processes, three of four validators were restored with `cp -a` from keys of this release, and with `cp -a` and `cp -r` from keys of the previous one. Each case forked before the fix, and now stays at height 0. The launch works in each case, and with moved keys after `recover`. A single restored validator votes again without an operator's action.
