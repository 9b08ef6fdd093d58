# Corrected validators confirmed a wrong step

## How it showed

A model testing [time polls](time-polls.md) booted two of four validators two hours ahead, one at a time, and corrected each. Later all system clocks stepped by two hours. A one-hour draw settled within 3 s, and after the correction no block became final.

## Cause

A node reported the reversal of a backward step by the highest time that it had ever had, which was the wrong time of its boot.

## Fix

The time before a backward step is a field of its own. A later final block within 5 s of the node's time clears it. Lowering the highest time instead would break the recovery of a lagging node, which returns to it once newer blocks disprove a backward step.

## Cost

A quorum that wrongly steps back to a paused tip's timestamp, and finalizes a block there, stays behind after the reversal.

## What cannot be fixed

Until the next final block, a correction and the return of the wrong clock have the same inputs as a wrong backward step in a pause and its reversal. Only the second run starts with a correct clock, so the node assumes that one. `known_issue_wrong_clock_of_a_start_returns_before_the_next_block` shows the first.

## Tests

`keeps_a_correction_that_the_chain_confirms` had these inputs, but ran no poll. On real processes the draw stayed open, with two of four and with three of seven such validators.

The next tester showed that cost on real processes. After an outage of 600 s, all clocks stepped back by 60 s, and were corrected after some blocks. Every node then answered 503, also after a restart, which repairs the previous release.
Each node sees the same sequence as in the bug above, whose result is worse, so the fix stays: `known_issue_backward_step_of_a_quorum_in_a_pause_leaves_the_chain_behind`.
