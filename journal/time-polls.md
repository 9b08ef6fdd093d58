# A chain that needed a paused machine did not resume

## How it showed

Models testing the clock found that [refusing backdated proposals](backdated-block-after-pause.md) had cost progress. The runs below have four processes under libfaketime, one of them stopped, and one with the clocks that a pause of its virtual machine leaves.

| Pause | Before | With time polls |
| --- | --- | --- |
| 1 h, with rounds of 1 s | No block in 60 s | Confirmed after 1.2 s |
| 8 s, with rounds of 5 s | 9 blocks in 60 s, the newest 16 s old | Confirmed after 1.9 s |

Three paused and three stopped validators of ten took 2.4 s. With two of five nodes on the previous release it took 1.8 s, and nobody was banned.

## Cause

Only a final block could confirm a forward step, and no such block becomes final while the chain needs the node. Two earlier fixes worked around that without outside evidence: [a budget of 120 s in a pause](paused-virtual-machines.md), and [following every step until the first blocks](slow-clock-of-a-needed-validator.md). Each let a wrong step close draws early, and narrowed a guarantee. A wrong step that a quorum had accepted then had to be undone, which halted the chain after a restart or a brief backward step.

## Fix

A node that starts with a correct clock is never ahead, because a pause only makes it lose time. Its time is thus a lower bound on the true time, like a final timestamp. A validator that ignores a forward step asks the others, and takes the time that a third of them have reached as such a bound. A delay only lowers a report, so the poll needs no nonce and no assumption about delays.

Both workarounds are gone, with the rule that undid a confirmed step. The filter has 8 fields instead of 13, and consensus judges timestamps by one clock again.

Working through cases changed the first draft three times:

- A node that was behind followed any step that led nearer to the bound, which can overshoot by as much as it was behind. Polls would spread that error. A step that ends over 5 s after the bound is now followed only up to the bound, less the tolerance. Without that subtraction, a postdating proposer could advance the validators in every block.
- With that limit, machines that all boot in 1970 would resume at their tip's timestamp. A node whose start is disproved by its tip therefore follows the whole step.
- A backward step to a paused tip's timestamp, and its reversal, have the same local inputs as a correction and a later wrong step. The node keeps its time, but reports the reversal, so a third of the validators confirm it to each other.

## Options that were not built

| Option | Why not |
| --- | --- |
| Ask only neighbours | A node's neighbours can all be faulty. |
| A majority of a random sample | It is faster at 10,000 validators, but fails if only 45% run with the true time. |
| `CLOCK_BOOTTIME` | It is the base already. It counts a suspension that the guest performs, and not every pause by the hypervisor. |
| The synchronization state of `adjtimex` | The time daemon sets it, after a wrong source too. The systemd unit already waits for it before a start. |
| The real-time clock | The kernel copies a synchronized system clock into it, and some virtual machines have none. |

## What no node can decide

Compare two runs. In the first, the machines of a set `X` are paused for an hour, at most 30% of the validators keep running, and any others are down. In the second, the system clocks of `X` wrongly step by an hour, those 30% lie, and the others are cut off. `X` reads the same clocks and receives the same messages in both. Following the step in the second run makes correct validators report and sign a false time, so `X` cannot follow it in the first. A poll needs a third instead of just over 30%, which is the margin of a quorum.

The chain then stays behind if `X` is a quorum, and can otherwise pause. Both end unaided once a third of the validators have the true time. `known_issue_long_pause_of_all_machines_leaves_the_chain_behind` shows it. On real processes, the chain was current 3 s after one of three paused validators had confirmed the step, and 4 s after a stopped validator had joined two paused ones.

A model testing the poll showed that a minority suffices: with two of seven validators down and three paused for 40 s, no block became final. The previous release continued 40 s behind, because it signed backdated blocks.

Since `X` cannot follow the step, a new block must have the time of `X`. The other validators cannot sign a purchase in it, which would be [a late sale](backdated-block-after-pause.md). One attempt let them sign a backdated block without any transaction. With one of four processes stopped and two paused for 40 s, it gave 5 blocks in 75 s, and every node still answered 503. It was undone: such heights would expire accepted transactions, end key setup phases without dealings, and fine exited validators for missing heartbeats.

By reading, paused machines that hold a group's threshold can also notarize a block with their old time, until their system clocks have stepped and their polls have ended.

## Cost

- Wire version 3. Nodes of the previous release get no query, and confirm nothing.
- A validator with a wrong step sends 4 queries a second, and up to 32 if others lie. Each can need a dial.
- At 10,000 validators a poll takes [two passes](stale-time-report.md), or 7 to 11 minutes. That is calculated, and was not run on real processes.
- The workarounds covered two cases that now need a third of the validators: a short pause of so many machines that fewer keep running, and slow clocks at the start of over two thirds. `known_issue_pause_of_a_minority_halts_a_chain_with_stopped_validators` and `known_issue_slow_boot_of_a_quorum_leaves_the_chain_behind` show them.
- A node that has followed a quorum with clocks up to 120 s ahead needs a restart after their correction, as in the previous release: `known_issue_node_keeps_the_time_of_a_quorum_that_was_ahead`.

## Tests

`chain_resumes_after_a_long_pause_of_a_needed_machine` and `one_validator_confirms_no_step_of_a_quorum_in_a_pause` run real processes, and both failed before the fix. The filter and the poll have `validators_confirm_the_pause_of_a_needed_machine`, `liars_confirm_no_wrong_step_of_all_validators_in_a_pause`, `keeps_a_confirmed_step_through_a_backward_step_and_a_restart` and `poll_needs_recent_reports_from_a_third_of_the_current_validators`.
