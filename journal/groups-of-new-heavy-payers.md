# An overload of groups got no 429 if each payer sent one burst

A model testing the node found it. On four validators, payers offered groups at 2.5 times the blocks' budget, each 40 consecutive ones. None of 438,400 was refused, and 148,809 expired.

## Cause

A block showed each payer as heavy only after its burst. Heavy payers did not count toward the majority that [refuses all groups](groups-of-light-payers.md), so each new payer was admitted.

## Failed attempt

Counting the first 4 KiB of every payer toward that majority made a simulation with 60 steady heavy payers refuse light ones. Refusing all groups whenever the skipped count grows was not built: by reasoning, a faulty producer could trigger it with unpaid groups.

## Fix

In an overload, a node refuses a payer's groups once it has admitted over 4 KiB of them since the newest block. A payer that becomes heavy after the refusals have started counts toward the majority with at most 4 KiB of executed groups. By reasoning, refusing everybody's groups still takes about 200 accounts that pay for most of each budget.

## Cost

In an overload, a new payer's burst gets 429 beyond 4 KiB. In a run of another model at 1.5 times the budget, so did 324 of 1,152 payers with a single group.

## Open

The 4 KiB limit is per node. If each payer spreads 160 groups over 8 nodes, accepted groups still expire, as `known_issue_groups_expire_after_bursts_through_several_nodes` shows. With bursts of 40 through one node, the simulation also lost 9,515 groups at 5 times the budget, and 1,811 at 8 times.

## Test

Without the fix, 36,735 groups expire in `refuses_the_groups_of_new_payers_with_bursts_of_40`, and 17,556 with bursts of 400. Two further tests check that light payers are admitted beside one new heavy payer per block, and beside 100 steady ones.

With the fix, the four validators accepted 184,250 groups and executed all of them (one run).
