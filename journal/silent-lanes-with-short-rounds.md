# No transaction executed after a mass restart with short rounds

A model that checked recorded histories found it, without any fault. With 50 ms rounds on an emulated wide-area network, all 7 transfers to a new chain expired in empty blocks.
The gap lasted 15 s with 250 ms rounds, and 6.5 minutes with 10 ms rounds.

## Cause

No producer resumes a term that started before its restart fence, and silent terms are replaced after 9 s *counted in heights*. Until then only the proposers' own batches carry entries.
Entry nodes learn the proposers from the beacon. If the round has already ended by then, the proposer proposes in that same step, so every entry arrives too late. Proposers waited only until their own fence was final.

## Fix

While fewer than four lanes have had a verified batch in the last 2 s or 4 network delays, the seal time is at least one network delay after the entry to the view.

| Rejected option | Reason |
| --- | --- |
| Replace silent terms by time | The schedule is part of the state, so it needs a new protocol version. |
| Keep the proposer's batch for later heights | In a large set, that validator does not propose again soon. |
| Derive the silence from `last_named_height` | A timeout in heights has the same mistake: 125 heights at 10 ms exceed a transaction's validity. |
| Wait only if no lane is live | One faulty producer with empty batches would remove the wait. |

## Cost

While most lanes are silent, a height that had no slack takes up to one network delay longer, so the silent terms are also replaced later in wall time. Rounds that leave a network delay of slack, as the default ones do, are unchanged.
A node of the previous release does not wait, so its own proposals still lack these entries.

## Evidence

In the tester's script all 7 transfers were applied in the next block (one run). `transactions_execute_while_no_lane_is_live_and_rounds_are_shorter_than_heights` executes 0 of 7 without the wait.
Its first version started from genesis and passed without the fix, because the simulator finalizes every fence in block 1, so its lanes are live at once. It now restarts all validators.
