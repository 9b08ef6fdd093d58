# A paused chain did not resume after a slow clock was corrected

## How it showed

A model recording histories under faults killed two of four validators for 60 s. They started with the clock of their shutdown, which was corrected 3 s later. The chain made one block in 180 s. A correct start followed by a brief backward step did the same. An empty node that started 8 days ahead also ignored its correction, and called every checkpoint expired.

## Cause

A node [followed a forward step](node-clock.md) only after a final block was ahead of it, and no block becomes final while the chain needs that node. The chain used to resume with the slow node's proposal, until [backdated proposals were refused](backdated-block-after-pause.md). A node without any final block followed no large step at all.

## Fix

The other validators confirm the correction in [a time poll](time-polls.md). A node without any lower bound follows each backward step.

## An attempt that was undone

At first a node followed any forward step until new blocks had confirmed its time over 15 s. One block would not do: a machine that boots with the clock of its shutdown downloads the last blocks before the pause, and takes them for current. But a quorum that booted with correct clocks then followed a wrong step too, which the previous release had ignored.

## What remains

If over two thirds of the validators start with slow clocks that no final block disproves, the correction has the same inputs as a wrong step after a correct start. The chain's time stays behind until operators confirm the step.

## Tests

`follows_the_correction_of_a_slow_clock_without_a_block_ahead`, `missed_blocks_do_not_confirm_a_slow_clock`, `reverts_a_backward_step_to_the_timestamp_of_a_paused_tip`, `follows_a_forward_step_only_up_to_the_time_of_the_validators` and `follows_a_correction_without_any_final_block`.
