# Prices and bounded growth

## Problem

Every transaction cost 1 coin, which went to the proposer. One account that created draws of 256 empty prizes took every node from 22 to 713 MiB in 120 s for 156,000 coins. An empty account's transactions paid nothing, yet each got a receipt and a replay entry. Nothing ever left the state.

All figures here are computed from the rules; no load test of the prices was run. Only the bold options were built.

## Space

The price is an integer multiple of the base. With a finer price, the first full block would refuse every transaction of format 1 on a chain whose fee is above 1. The step is proportional to the round interval, so 500 ms rounds do not multiply the price by thousands while a transaction is pending.

Twelve full blocks of 20 MiB pay 1, 1, 1, 1, 2, 3, 3, 4, 5, 7, 9 and 11 times the base. Filling blocks thus costs 7.9 million coins for the first minute, and about 15 times as much for each further one, until the limit of 65,536 times.

A client takes its maximum fee from the prices in a certified summary. A quote that a node merely states would let a lying node choose the maximum.

## State

| Price of a byte | Cost of filling 16 GiB | Assessment |
|---|---|---|
| Constant | 17 bonds | Whoever owns 17 bonds could end all creation. |
| Inverse of the free fraction, up to 1,024 times | About 140 bonds | Deposits return, so that is only locked capital. |
| **Its square, up to 65,536 times** | About 8,600 bonds | Still the base price at ten times the reference state. |

A purchase must work in a full state, so a draw reserves its ticket list in advance.

| Deposit | Assessment |
|---|---|
| Burn the part that purchases used | A buyer of 1-coin tickets would cost the creator 10 coins each. |
| Refund it, at the block's price | 172 draws in one block could reserve everything at the base price. |
| Also count it toward the block's limit of growth | One large draw would stop all creation in its block, for 540 coins. |
| **Refund it, at the price after the reservation** | The signer does not bound it, but gets it back. |

The load generator had capped its timed draws at a billion tickets, which would now reserve 100 MB each. It caps them at 20,000.

About 5 bonds of deposits still double the price of state for everybody, for as long as they stay locked.

## Finished draws

They stay until newer ones exceed 8 MiB. A window in time would have no bound in bytes, and would hide old draws on a quiet chain for no gain. Removal by ID would drop a month-long draw as soon as it finished, so the order is by the height at which it finished.

Results now carry each finished draw's record. A full block of cancellations would have been 900 MB of those, above the limit of a stored record, so cancellations got a budget.

## One expiry

Validity of a day lets anybody aim many blocks' transactions at one expiry, all of which one block must retire. A plain limit would be worse: filling expiries in advance would refuse everybody who signs with the default validity. So early transactions may use only the first 500,000 of 5 million entries, and the rest exceeds what a minute of full blocks holds.

The replay set stores each ID's block, for 4 bytes. Otherwise a receipt would have to be searched for in a day of results.

## Late purchases

At first producers refused every purchase after the close tolerance. One that an entry node had accepted, and that was then delayed, had no outcome until it expired a minute later. Producers now take it again once the draw has closed, when it can only fail.
