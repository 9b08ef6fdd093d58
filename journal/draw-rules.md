# Draw rules

## Problem

A draw had at most 256 prizes, one account could take every ticket, and a single ticket of 1 coin could win everything. A creator could also buy the remaining tickets at no cost, and so close a
30-day draw at once. The options below were compared by reasoning unless a figure is given.

| Question | Option | Assessment |
| --- | --- | --- |
| 10,000 winners | Store only the seed | Every reader would need the ticket list to name a winner. |
| | List them in the record | Chosen. The record alone then proves a win and a loss. Each winner costs 24 bytes of state. |
| One player's tickets | A second tree, sorted by buyer | It also proves that no ticket is omitted, but adds a random write to every plain purchase. |
| | The existing leaves of 64 purchases | Chosen. Two purchases among a million take under 1,500 bytes. |
| Refunds | Each buyer claims | A player without coins cannot, and the ticket list never leaves the state. |
| | Spread over blocks | It allows any minimum, but adds a status and a cursor that every client must handle. |
| | All in the closing block | Chosen. A refunded draw has fewer purchases than its minimum, so a limit of a million on that bounds the work. |
| A tier with too few tickets | Its unwon shares return to the creator | The draw would pay less than its stated share of the revenue. |
| | Its actual winners split the share | Chosen. |
| Account limit | Scan the ticket list | The cost is quadratic. |
| | A map that is derived from the list | Chosen. It is not committed, a snapshot rebuilds it, and the deposit covers it. |

The most expensive refund block, with 1.24 million purchases by uniformly chosen accounts, took 577 ms. Both budgets of winners took 531 ms in the same run (`measure limits`, on a loaded machine).

Snapshot frames held 256 draws and at most 2 MiB. With tiers, about 20 settled draws could have exceeded that, and no node could have loaded the snapshot. Frames now hold 16 draws, which is
also why a draw has at most 12,000 winners.

The closing time needed no new field: the proof of the deciding beacon already contains the history entry of the closing block.

## Addresses

Bech32m guarantees the detection of four errors, but hides the account number that every page and route shows. A decimal number with 32 bits of a hash keeps it readable, and the hash can cover the whole chain ID without printing it.
