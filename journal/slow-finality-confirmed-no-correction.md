# With slow finality, no block confirmed a correction

A model testing the clocks repeated [the corrected boot](corrected-clock-confirmed-a-wrong-step.md) over links of 1.9 s, and a draw again settled early.

**Cause.** Only a block that was final within 5 s of its timestamp confirmed a correction.

**Fix.** So does any block whose timestamp lies between the correction and the node's present time: `keeps_a_correction_that_a_slowly_finalized_block_confirms`.

The same tester found two costs that remain. A node that steps back while it catches up takes an old block for a confirmation, and released peers answer no poll that could undo it.
Links that deliver only every 3.3 s rarely give reports in two consecutive passes, so a confirmation took over 180 s. Such delays exceed the timeouts that progress assumes, and I tried no fix; a minimum duration of a pass should help.

By reading, the fix widens `known_issue_backward_step_of_a_quorum_in_a_pause_leaves_the_chain_behind` to chains whose finality takes over 5 s. A node has the same inputs there as in the bug above, which settles a draw early, so the fix stays.
