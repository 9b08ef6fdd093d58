# Two seasons of the example backend shared channel numbers

A model testing the clients killed a season after it had stored its first reward number, and ran another. The first then printed "Paid 1000 of 1000" and paid nobody. Both had read the next number of the studio's channel, which reserves nothing.

Each season now creates and funds a payer account, and counts from 0. That costs one block, and leaves the unused fee allowance in that account. The signing records would also refuse the second list, but only on one device. The `package` test checks that the studio uses no channel.

The same model then continued a store of the version 3 example with that of version 4, which paid 500 players twice: the payout had moved from the outbox to a channel, and ignored the outbox's jobs. The first fix above would have repeated that for the stores of version 4. A payout now ends by the method that its store shows, and the reconciliation counts every transfer instead of one memo.
