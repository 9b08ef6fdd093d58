# Transactions that could no longer execute kept their place

## Problem

A model testing load found it at `ff5317c1`. Accounts submitted large transactions, and spent their balances in the same round. For 1,132 coins, every node then answered 429 to every purchase for 280 s. With 200 such transactions, a node spent its whole retry budget on them, and accepted purchases expired behind a censor. A model testing the ledger found that the transactions of a replaced key kept the new key from paying a fee.

Only a receipt or the end of the hold period removed a pending transaction, and a no-op has no receipt. The reserve for light payers also took a transaction of any weight.

## Fix

After each block, the node checks its pending transactions as a producer would, and for a replaced key. It drops those that fail, also from the router. If a balance covers only some of a payer's transactions, the oldest stay, or one fee would hold the whole set for a block. The reserve counts the new transaction's weight.

The tests are `drops_the_newest_transactions_that_a_balance_no_longer_covers`, `key_change_drops_the_pending_transactions_that_the_new_key_has_not_signed` and `large_transaction_of_a_new_payer_gets_no_reserve`.

| Detail | Reason |
| --- | --- |
| A purchase whose draw has closed stays. | It may still count, and otherwise its receipt ends the wait. |
| A block that is older than the admission drops nothing. | A lagging node passes balances that a later deposit has refilled. |
| The router is told under the lock of the pending set. | A transaction that is admitted again at once would otherwise be pending and not routed. |

## What failed

Serving entries last after three attempts was built and removed. By calculation, the first retries of 200 large entries alone take longer than their hold period.

## Cost

The pending set holds a second copy of each transaction, and each block checks those that it leaves pending. A transaction that a short rise of the price or a short lack of coins makes unusable must be sent again, which the SDKs do. An account can still hold its pending transactions for one block without paying for them.
