# Accepted groups of light payers expired in an overload

The model that [limited the heavy payers](groups-in-an-overload.md) found it. On four validators, 30,000 accounts offered groups of 16 transfers at 2.5 times the blocks' budget for 80 s. Of 341,339 accepted groups, 88,608 expired.

## Cause

A node refused only heavy payers, and only while blocks skipped a group that it held itself.

## Failed attempt

Each node recorded the groups in the lanes after a skip of its own. It refused all groups once a held one was skipped twice and the receipts of light payers filled most of a budget. In the test, 10 of 54,935 accepted groups still expired at 2.5 times the budget, and 3,080 of 71,273 at 5 times.

By reading, it also counted `fee_below_price` receipts, which neither spend the budget nor raise the price. A faulty producer with a few hundred accounts could thus have caused lasting refusals at the base price.

## Fix

The executor measures each final block that has spent its budget, and admission [follows those measures](../docs/spec/lanes.md#overload) alone. All nodes therefore refuse together, and a large overload shows in its first block.

Only groups that paid the block's price count. By reading, that also closes a flaw of the earlier rule: a faulty producer that kept publishing an unpaid group made its entry node refuse heavy payers on an idle chain.

## Cost

The block that ends a busy period is partly filled. In 16 simulated blocks, 82% of the budget was used at an offered 105%, 88% at 130% and 97% at 250%.

By reasoning, a user with about 200 accounts who pays for the whole budget makes nodes refuse everybody's budgeted groups meanwhile. Each such block raises the price like a full one.

## Open

Nodes refuse nothing before the first block, as `known_issue_accepted_groups_expire_after_a_burst` shows at 15 times the budget. At 9 times, no group expired in the simulation. A limit from the lanes' pending groups was not built, since faulty producers could trigger it with unpaid ones.

## Test

`refuses_the_groups_of_light_payers_beyond_the_block_budget` has the workload of the former known issue. `counts_only_the_executed_groups_toward_a_spent_budget` covers what a faulty producer can add.

With the fix, the four validators accepted 165,400 groups and executed all of them, at 94% of the budget (one run). With 1 s rounds and 8.5 times the budget, all 95,000 accepted groups executed (one run).
