# Nodes never followed a small backward step of all clocks

## How it showed

A model recording histories under faults stepped all system clocks by -3 s. The nodes' error fell to 1.7 s and returned to 3 s, about every 125 s. A restarted validator and a new observer, whose times were right, failed 40 of 40 reads.

## Cause

[The filter](node-clock.md) keeps the highest time that a final block has implied. That bound decays by 0.1%, and the slew is 1%. The slew thus put the node behind an obsolete bound, and the node returned to its previous offset. The only test of the slew went forward.

## Fix

A slew lowers the bound as far as needed to keep it within the clock tolerance. Only a block that arrives later can revert the slew, as it still does for a node that is alone with its step. No cost is known.

## Test

`slews_to_a_small_backward_step_of_all_clocks`.
