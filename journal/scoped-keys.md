# Scoped keys

A game key that was given 1,000 coins sent 1,000,000, because prizes went to its account. A [grant](../docs/spec/market.md#scoped-keys) bounds the loss.

## Budgets

| Option | Result |
| --- | --- |
| Count debits while the operation runs | Rejected. It adds a branch to every plain debit, and fails only after the work. |
| Take the amount from the signed operation | Chosen. Each permitted operation states its asset and amount. `BuyTickets` has no total, so no grant permits it. |

A scoped transaction has one operation. It has no channel, since a thief could use up the numbers of its owner's payments. It creates no offer, since an offer outlives its grant. A test gives a thief random operations, and sums the losses from the trace instead of the budgets.

## Ending grants

My first plan compared a grant's height with that of the last key change. A relaunch resets that height, and would have revived stolen keys. An account now stores the lowest valid grant ID, which is exact within a block and survives a relaunch.

A pending grant needs a version that a revocation replaces. The recovery version cannot serve, because a thief of the account's key could then invalidate recoveries. The first grant pays for the account's record, so revoking a grant works in a full state.

## Queues

The transaction repeats the grant's key, so a revocation never makes a batch invalid. Nodes queue a grant under the complement of its ID, which keeps the queue index at 32 bits. Each such queue is admitted against the same balance, so an account may have only 32 live grants. Otherwise it could multiply its unpaid entries without limit.

Anybody can sign for a grant that does not exist, and such a batch is valid. With the complement of a victim's ID as the grant, a producer could have charged the victim's queue, so a grant's index now always has its top bit set. A producer can still charge the queue of a real grant in this way.

An expired grant stays in the state until the closing time reaches it. Admission first checked only for the record, so it took no-ops that paid nothing. Entry nodes now compare the expiry with their clock, and relays and producers with the last block's timestamp.
