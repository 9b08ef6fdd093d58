# Gaps in the membership rules

Each entry is a case that the first statement of the rules allowed, and the rule that closes it. They were found by reasoning, except where a test or the simulation is named as the source.

| Counterexample | Rule | Test |
| --- | --- | --- |
| All of 4 validators request an exit. New groups omit them, so there is no candidate | An exit that would leave fewer than four does not count as awaited | `four_validators_remain_until_another_joins` |
| One of 4 validators is slashed and cannot leave. Every new group that holds it is over the departure limit from its start | New groups omit slashed validators, even if that leaves three | `new_groups_omit_slashed_validator_that_cannot_leave` |
| An exit passes the group check, and takes effect an epoch later. Meanwhile the fit groups reach their lifetime, and the unfit ones stay to fill the minimum | A departure counts when it is fixed, and unfit groups retire first | `replaces_all_of_4_validators` |
| The last group that light clients trust cannot retire. Two exits leave it 2 of 4 members with a threshold of 3, and the chain stops when it is selected | An exit counts only the fit groups that are in the [key log](key-log.md) | `exits_wait_until_key_log_reaches_fit_group` |
| A group of 4 is due once the set has 400, but no rule retires it before its 12 hours are over | A group that is undersized or blocks an exit retires once there are more than `group_count` | `replaces_groups_under_two_thirds_of_current_size` |
| A client sees a group active just before it retires, and trusts it for an evidence period. Members that exited an evidence period earlier withdraw at the retirement, and can sell their shares | The evidence period runs from the later of the exit and the retirement | `bond_unlocks_one_evidence_period_after_last_group_retires` |
| A slashed validator has nothing left to lose, and posts a bad dealing or false complaint in every DKG | Its key-setup transactions are no-ops | |
| Anybody replays a validator's older address change within its 60 heights | The change must be signed after the last one executed | `address_change_is_rate_limited_and_cannot_be_replayed` |
| With `group_lifetime` below the lead time, every active group is always due | Pending and active groups total at most twice `group_count` | |
| With a deal phase of 4 heights, a DKG of 400 needs 14 blocks of budget and always fails | The deal phase grows by the blocks that the reserved bytes need | `executes_dealings_only_within_byte_budget` |

## Complaints within a limit for each block

A verdict takes 13 ms at size 400, and a correct report can hold 38 or more true complaints.

| Option | Result |
| --- | --- |
| Judge all at once | Up to 528 verdicts in one block: 6.9 s (computed) |
| Ignore the complaints over the limit | A member whose report is final may hold an invalid share |
| Ignore the whole report | A report with more complaints than the limit never executes |
| Queue them, and qualify after the last verdict | 148 ms for the costliest block of reports (measured); qualification is at most 33 blocks late for one DKG (computed) |

**Decision:** the queue. The first version asked only whether the queue was empty. When the last verdict of a block settled a DKG, the spent report was still queued, and qualification came one block late. `complaints_over_verdict_limit_delay_qualification` found that.

## One churn limit or two

With one limit for joins and exits together, either queue can starve the other, and replacing 50 validators takes 100 epochs. With one limit for each direction it takes 50: the test with epochs of 4 finishes at height 203, and at height 43 for 4 validators. **Decision:** two limits of 0.5%.

## Bond totals in the ledger snapshot

The totals were first stored only in the snapshot's closing summary. `rejects_every_truncation_and_bit_flip` showed that a flipped bit there loaded as a different valid state. They now have their own section, which the summary checks.

## An unfit DKG forgave its remaining offenders

Found on 576 real processes, 30% of which sent bad shares and false complaints. A block judges 16
complaints, and a pending group was discarded as soon as 8% of its members were slashed, together
with its queue of complaints. So each DKG cost the liars 32 bonds instead of all that had lied in it.
Five DKGs in a row were discarded, at heights 36, 60, 84, 108 and 132, and no new group had signed
when the run ended at height 143. The chain itself kept finalizing on the old group. The small
simulations could not show it, because their liars fit into one block of verdicts. A DKG is now
discarded only after its last verdict. In the repeated run two DKGs were discarded, all 172 liars were
slashed, and the third group activated at height 102.
