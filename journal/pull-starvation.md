# Batches that no node held starved the pulls of later lanes

## Problem

On `8e1d4ac8`, seed 1667 of the random schedules stayed at height 3 for nine views. Later commits passed it, because their schedules differ, and so did 4,000 further seeds on `ff5317c1`. The cause was still there.

All four nodes had restarted, which lost 40 batches in each of the lanes 0 and 1. An earlier proposal named those, and a node retries the fetch of a proposal until the height ends. Those requests were never answered, so each held one of a peer's 24 request slots for 8 s. A free slot went to the lowest lane and sequence number. One node therefore never requested 27 batches of lane 2, which its peers held and each view's notarized block named. The quorum needed its vote.

A faulty proposer can name absent batches too. That still delays other pulls until the height ends, but no longer prevents its end.

## Options

The last three were built.

| Option | Judgement |
| --- | --- |
| End the fetches of a view with that view | A proposal of the current view still starves the others, and the fetch of a carried block would pause. |
| Request a chosen block's branch directly | It repeats up to a window of batches for each timeout, exactly when links are slow. |
| Request the least requested batch first | `recovers_from_slow_uplinks_under_load` failed, with one late entry of 14,400. |
| Request the term whose last timeout is oldest first | That test failed in the same way. The entry was not traced, so the test may have little margin. |
| **Request the batches of the newest chosen block first** | It adds no message, and leaves the order of an overload's other pulls. Such a batch waits for one free slot, which takes at most one timeout. |

`segment_that_no_node_holds_does_not_starve_the_fetch_of_a_chosen_block` gets none of 8 batches without the change, and all with it. With the change, seed 1667 passes on `8e1d4ac8` too, and resumes 13.5 s after the faults end. After `b5b92835`, the seeds 0 to 4,999 and 20,000 to 22,999 pass.

The first version of that test passed without the change, because the term's producer pulled the batches and pushed them to the requester.
