# An answer stated a newer height than its state

## Problem

Under load, a correct node twice answered `unknown` while it stated the height that had included the transaction. Nobody could explain that
until a model testing histories repeated requests of 1,000 entries while a block arrived. It also got `unknown_sender` at the height that had
created the sender, in 21 of 24 trials. Clients use that height to tell whether a node lags.

## Cause

`create_error` and both responses read the height again after the work. Admission also asked whether the node was synced only then, so
a node that caught up meanwhile turned a stale refusal into a definite one.

## Fix

An error that depends on a state is created from that state. `AnswerBasis` holds its height and whether the node was synced, both read
under one lock. Admission has two of them, since it resolves keys before the signature checks and admits afterwards. The same mistake was in
records, winners, key paths, membership views and the index. A receipt response reads its certified state before the search, so that it is never above the response's height.

Verifying again under the newer state would also be right, but a request could then repeat its signature checks with every block. The chosen fix costs one more short lock in a submission.

## Evidence

`refusal_states_the_height_at_which_the_sender_did_not_exist` blocks the verification pool while the block arrives.
`reads_state_the_height_that_they_searched_while_blocks_arrive` races receipts and accounts against 50 blocks. The index's and the views' errors have no test of
their own. The finder's reproduction no longer shows the bug.
