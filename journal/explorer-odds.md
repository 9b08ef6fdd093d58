# The odds before a purchase were false

A model that tested the explorer added 9 prizes of 0 coins to a draw of 10 tickets, and read "Chance to win 100%" and then "You won 0 coins". An average win of 4,995 coins appeared as 5,000 beside the exact price of 4,995.

`computeOddsAtCap` counted every prize, and the page rounded to three digits. The odds now count only items and positive amounts, and are 1 only if a loss is impossible. The average is computed in integers and rounded down. The form refuses a prize of 0 coins, and the draw's page and the list of tickets do not call one a win.

The ledger still awards such prizes, and `verifyTickets` still returns `won` for them. `isValuablePrize` tells them apart.

`web/sdk/test/draw.test.ts`, `an average is never rounded up` and `a prize of 0 coins cannot be created here, and is not shown as a win` fail on the released code.
