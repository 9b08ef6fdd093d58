# Errors in the launch procedures

Models testing the operator's tools and large networks found these by following the manual. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A relaunch with three invalid registrations gave one operator the chain and every group key. | Only the manual required four validators. | Every step refuses fewer. A new test chain may still have one. | `new_chain_keeps_every_balance_item_ticket_and_bond` |
| A relaunch's `register` failed when it was repeated, although the manual says to start again. | It always created the key directory. | It keeps the same identity with an empty safety log. The first version checked `chain.json` instead, which a used directory of version 1 lacks. | The same |
| With a small `bond`, an ejection would take all of it. This was read, and not run. | The default penalty was that of the default bond. | It is 0.005% of the given bond. | `scales_the_default_ejection_penalty_with_the_bond` |
| The reference plan was refused with the 39 spares that it asked for. | 79 requests start with a join. | It asks for 40. | `reference_plan_states_the_spare_count_that_it_needs` |
| The chain stopped at height 0 when all operators moved to the service. | The manual moved the keys without the blocks. | It moves both, one operator at a time. | None |
| An exited validator was ejected within the time that the manual allowed for a move. | A heartbeat is due at half of `ejection_timeout`, so half may have passed before the outage. | The manual allows 30 minutes, as the page on penalties does. | None |

The first two and the fourth no longer show on real processes.
