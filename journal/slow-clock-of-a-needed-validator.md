# A paused chain did not resume after a slow clock was corrected

## How it showed

A model recording histories under faults killed two of four validators for 60 s. They started with the clock of their shutdown, which was corrected 3 s later. The chain made one block in 180 s. A correct start followed by a brief backward step did the same. An empty node that started 8 days ahead also ignored its correction, and called every checkpoint expired.

## Cause

A node [followed a forward step](node-clock.md) only after a final block was ahead of it, and no block becomes final while the chain needs that node. The chain used to resume with the slow node's proposal, until [backdated proposals were refused](backdated-block-after-pause.md). A node without any final block followed no large step at all.

## Fix

A node protects only a time that the chain has confirmed in this boot: blocks dated after its start, and not ahead of it, have arrived over 15 s, or three rounds if that is longer. [The stored offset](clocks-ahead-at-a-start.md) also counts.

- A node follows a forward step up to its confirmed time at once.
- Without a confirmed time, it follows any forward step, unless such a block has arrived within that period.
- Without a final block, it also follows any backward step.

The report suggested that the first current block should confirm the time. A machine that boots with the clock of its shutdown downloads the last blocks before the pause, and takes them for current.

## Cost

A quorum that has rebooted, and whose clocks step forward before the chain has confirmed them, can close draws early, as if it had booted with those clocks. Its inputs equal those of a slow boot and a correction.

## What remains

If a needed validator's virtual machine is [paused](paused-virtual-machines.md) for over 120 s, its confirmed time is wrong, and its operator must confirm the step. Accepting timestamps by the system clock would let one faulty proposer close draws after a wrong step on a quorum. Votes of over a third of the validators could confirm the step instead; that was not built. `known_issue_long_pause_of_a_needed_machine_pauses_the_chain` shows it.

The offset is stored after one current block. If missed blocks have made a slow node store it, and the node restarts again before the chain resumes, it needs the same action.

## Tests

`follows_the_correction_of_a_slow_clock_without_a_block_ahead`, `missed_blocks_do_not_confirm_a_slow_clock`, `reverts_a_backward_step_to_the_timestamp_of_a_paused_tip`, `follows_a_forward_step_only_up_to_the_time_of_the_previous_run` and `follows_a_correction_without_any_final_block`.
