# Creators take turns in a closing budget

## The problem

Draws closed in the order of their queue. One account that sold out 500 small draws a second built a backlog, and another creator's draw took 50 s to settle instead of 6 s.

## Options

These were compared by counterexamples, and only the last was built.

| Order | Counterexample |
| --- | --- |
| Creators in turn, by their oldest draw | 22 of the costliest draws fill a budget. So 22 accounts, at 49 coins each, restore the whole wait. |
| Creators in turn, from a stored cursor | It needs new state, and the wait still grows with the number of accounts. |
| Creators in turn, the cheapest draw first | A stream of cheaper draws delays a large one indefinitely. |
| The same, but the oldest draw always closes | A large draw waits one block for each older draw, which is at least 22 times as long as before. |
| Half in the order of the queue, and half in turns with the cheapest first | The oldest draws drain at half the former rate at worst. |

To keep a draw out of the turns, other accounts must fill half a budget in every block with draws that cost no more, one for each account. For a draw with one prize and 200 purchases, that takes 9,000 accounts.

A block that uses less than half of a budget never reaches the turns, so ordinary load behaves as before. The turns consider at most 65,536 creators, which is as many as half a budget can serve.

Sold-out draws also used to close before a block's transactions. Under a backlog that spent the budget first, so even a fair order would have cost one more block. They now close only afterwards.

## Measurement

Four nodes of `eb36c6b4` ran on four cores of a busy machine, in the dev profile, with 5 s rounds and no injected delay. One account sold out 500 draws of 256 prizes a second for 30 s. Another creator's draws sold out after 10, 20 and 30 s. Each settled in the next block, 5.0 to 5.1 s after its purchase's receipt. The last draw of the backlog needed another 40 s after the load ended.
