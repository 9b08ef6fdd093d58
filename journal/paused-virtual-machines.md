# Nodes served stale state after a pause of their virtual machine

## How it showed

The virtual machine of a model's devnet was paused for 13 s and later for 20 s. Its monotonic clock omitted the pauses, so every node saw a forward step of the system clock, and [ignored it](node-clock.md). With libfaketime on four processes, the nodes called a block of 37 s current, and a new observer did not become synced. One isolated node with that step also served its old state.

## Cause

The node took every forward step for an error until a final block confirmed it. It judged freshness and expiry by its own time alone. If all validators saw the step, no block could confirm it.

## Fix

- Current reads, and the expiry of the tip, of keys and of checkpoints, use the later of the two clocks.
- While the chain is paused, a validator with a forward step accepts timestamps of both clocks. A chain that needs its vote thus resumes with the time of the validators that kept running, which it then follows by the existing rule.
- Such steps share a budget of 120 s, which is renewed at the slew rate of 1%. If the system clock undoes one, so does the node.

## What no node can decide

A pause of all machines for an hour gives every node the same inputs as a shared NTP source that steps by an hour. Following the step closes draws early in the second case, and ignoring it leaves the chain behind in the first. The chain's time stays behind until operators confirm the step, and the nodes refuse current reads. `known_issue_long_pause_of_all_machines_leaves_the_chain_behind` shows it.

Until its system clock is corrected or a newer block arrives, a resumed node has no sign of the pause. It serves its old state for at most 15 s of its own time.

## Cost

- A wrong forward step of over 10 to 15 s makes a node answer 503 until it is corrected. One beyond the evidence period also stops its votes.
- In a pause, a faulty proposer can use a wrong step that a quorum shares, and close draws up to 120 s early.

## An attempt that was undone

At first, validators also proposed the later time, and accepted it while the chain advanced. With libfaketime, steps of 13 s and 20 s on four nodes were each confirmed within 12 s. But one wrong NTP source for a quorum then closed draws early without any faulty validator, against the promise that a running node ignores such a step. Among strangers' machines that is likelier than a pause of them all.

A model testing that attempt also stopped the chain twice after such a confirmed step: by restarting two of four validators before its correction, and by a brief backward step. Both scripts now end in their set-up, since an advancing chain confirms no step. Neither was repeated with a step that a faulty proposer confirms in a pause, and `clock-offset` still lacks the time before a step.

Undoing it reopened one case of the previous release, as the next tester showed. A needed validator with a step of 10 s delays each block to 9.5 s, which is no pause, and a correct node refused 41% of current reads. A shorter limit for a pause would let a faulty proposer cause one at will. `known_issue_short_pause_of_a_needed_machine_slows_the_chain` records it.

The first version left an observer unsynced that had started during a step which was then undone: its highest bound on the chain's time still included the step. A block that agrees with a backward step of up to 120 s now resets that bound.

## Options that were not built

Following each small step at once makes a lone validator faulty. Following it for a trial period fails if the machines are corrected at different times.

## Tests

`refuses_state_that_is_old_by_the_system_clock`, `tip_expires_by_the_system_clock`, `step_policy_selects_the_timestamps_that_get_a_share`, `accepts_no_forward_step_while_the_chain_advances`, `accepts_forward_steps_in_a_pause_within_the_budget` and `reverts_a_confirmed_step_with_the_wall_clock`.
