# A purchase shows its lowest odds

## Problem

Clients showed the odds of a sold-out draw, on the argument that its creator can always buy the rest. That assumed that more sales are always worse for a buyer, which is wrong.
Take 10 tickets at 100 coins, 5 prizes of 1 coin, and then one prize of 90% of the sales. A buyer of 5 tickets saw an average of 452.5 coins. Nobody else bought, so the last tier had no
winner, and the buyer won 5 coins.

## Options

| Option | Result |
| --- | --- |
| Refuse such draws in the ledger | Tiers of any order are legitimate, and stored draws would still mislead. |
| The lower of the current sales and the cap | It misses a minimum between the two. A share is rounded down for each winner, so 10,000 winners of 50% at a price of 1 coin get 0.25 coins a ticket at 39,999 tickets, and 0.5 at 40,000. |
| Every possible count of sold tickets | Exact, but a cap can be 2^32 - 1. |
| Every count up to 12,000, and a bound above | Chosen |

No draw has more than 12,000 prizes, so above that count only rounding makes the average irregular. The bound lets each winner of a share that needs rounding lose a whole coin. Its
average is monotonic, so its two ends suffice. It understates by at most one coin for each such winner, divided by the sales.

The probability of a win is lowest just before a ticket adds a valuable prize: at the start of a prize or a tier, or where a share first reaches one coin for each winner. That leaves at
most 322 counts to evaluate. The lowest probability and the lowest average can belong to different sales.

Sales below a minimum ticket count are excluded, since they end in a refund, which the page says.

## Tests

Both SDKs compare the result with an evaluation of every possible count, on 300 seeded draws in TypeScript and 80 in Rust. Writing that also showed that the Rust SDK counted a prize of
0 coins as a win, while the TypeScript SDK did not.
