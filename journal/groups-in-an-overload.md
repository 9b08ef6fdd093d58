# Accepted atomic groups expired in an overload

A model testing the core offered 5,000 groups of 16 transfers a second, from 40 accounts through four validators. The blocks' budget allows 2,185. Only 21% got 429, and 22 to 26% of the accepted ones expired. At 1,500 a second none did.

## Cause

Admission measures only the bytes in the lanes, and counts a [skipped group](skipped-groups.md) as served each time that a lane takes it. A block gives a skipped group no priority over a new one.

## Fix

While blocks skip a held group repeatedly, its entry node refuses the budgeted groups of payers with over 4 KiB of them in the lanes in one round.

The first attempt counted the groups that each payer had at the node, and 1,462 of 21,034 still expired in the test. By reading, payers whose groups execute at once, or are spread over nodes, stayed below that threshold.

## Cost

A heavy payer gets 429 for whole rounds, even if another payer causes the overload. The block that empties the backlog can be partly filled: the test executes 15,514 groups of a budget of 16,000.

## Limits

Thousands of light payers were not refused. By reading, a node whose groups all executed refused nothing either, and could starve the groups of other nodes. [A later fix](groups-of-light-payers.md) replaced this rule.

## Test

In `refuses_the_groups_of_heavy_payers_beyond_the_block_budget`, 9,035 of 33,801 accepted groups expire without the fix, and none with it.

With the tester's script on four validators, none of 1,858 sampled, accepted groups expired, and 54% got 429 (one run).
