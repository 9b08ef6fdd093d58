# Two seasons of the example backend shared channel numbers

A model testing the clients killed a season after it had stored its first reward number, and ran another. The first then printed "Paid 1000 of 1000" and paid nobody. Both had read the next number of the studio's channel, which reserves nothing.

Each season now creates and funds a payer account, and counts from 0. That costs one block, and leaves the unused fee allowance in that account. The signing records would also refuse the second list, but only on one device. The `package` test checks that the studio uses no channel.
