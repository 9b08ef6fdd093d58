# Nodes served stale state after a pause of their virtual machine

## How it showed

The virtual machine of a model's devnet was paused for 13 s and later for 20 s. Its monotonic clock omitted the pauses, so every node saw a forward step of the system clock, and [ignored it](node-clock.md). With libfaketime on four processes, the nodes called a block of 37 s current, and a new observer did not become synced. One isolated node with that step also served its old state.

## Cause

The node took every forward step for an error until a final block confirmed it. It judged freshness and expiry by its own time alone. If all validators saw the step, no block could confirm it.

## Fix

Current reads, and the expiry of the tip, of keys and of checkpoints, use the later of the two clocks. A chain that needs the validator resumes through [a time poll](time-polls.md).

## What no node can decide

A pause of all machines for an hour gives every node the same inputs as a shared NTP source that steps by an hour. Following the step closes draws early in the second case, and ignoring it leaves the chain behind in the first. The chain's time stays behind until operators confirm the step, and the nodes refuse current reads. `known_issue_long_pause_of_all_machines_leaves_the_chain_behind` shows it.

Until its system clock is corrected or a newer block arrives, a resumed node has no sign of the pause. It serves its old state for at most 15 s of its own time.

## Cost

A wrong forward step of over 10 to 15 s makes a node answer 503 until it is corrected. One beyond the evidence period also stops its votes.

## Attempts that were undone

At first, validators also proposed the later time, and accepted it while the chain advanced. With libfaketime, steps of 13 s and 20 s on four nodes were each confirmed within 12 s. But one wrong NTP source for a quorum then closed draws early without any faulty validator, against the promise that a running node ignores such a step. Among strangers' machines that is likelier than a pause of them all.

A model testing that attempt also stopped the chain twice after such a confirmed step: by restarting two of four validators before its correction, and by a brief backward step.

The second attempt accepted timestamps of both clocks only in a pause, within a budget of 120 s. A faulty proposer could then close draws that much early, and both halts remained possible. The next tester showed that a needed validator with a step of 10 s delays each block to 9.5 s, which is no pause, and a correct node refused 41% of current reads. Time polls replaced that attempt.

## Options that were not built

Following each small step at once makes a lone validator faulty. Following it for a trial period fails if the machines are corrected at different times.

## Tests

`refuses_state_that_is_old_by_the_system_clock`, `tip_expires_by_the_system_clock` and `accepts_no_forward_step_while_the_chain_advances`.
