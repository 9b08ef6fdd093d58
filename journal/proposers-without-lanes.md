# No transaction executed while no lane message arrived

## Problem

A model that compared the tests with those of `cd89f561` found it. Standby terms had replaced the proposers' batches as the path for account transactions. While all lane messages were lost, blocks therefore held none, and the simulator's test had been changed to heal the network first.

## Fix

Once final blocks have named no term for `R + 20 D`, and no other validator's term is live, entries go to proposers again. A producer then keeps account transactions out of its lane, where they would look covered. The evidence is in final blocks, so a slow node cannot start this path.

`heights_end_by_view_3_and_transactions_execute_while_no_lane_message_arrives` is again the test that the change had replaced, with its seed and its bounds.

## Cost and limits

The path carries 128 KiB in a block. If forwards are lost too, a transaction executes only when its entry node proposes, which is rare in a large set.

## Heights until view 3

Each producer proposed its own batches, which no member could fetch, so only a recovery view ended the height. A node that has received no message of the lanes for `6 D` now names none. `heights_end_before_view_3_while_no_lane_message_arrives` covers five seeds. The rule does not notice a node whose own messages alone are lost.
