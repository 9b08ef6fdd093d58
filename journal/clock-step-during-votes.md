# A clock step during a block's votes was not held

A model testing consensus stepped all clocks 32 s ahead between a block's prepare votes and the next height. A draw closed 20 s early, and the correction paused the chain for 36 s.

**Cause.** By the stepped clock the next round had already ended, so its block came at once. Its timestamp exceeded the round's end by 28 s, which the ledger confirms without a hold.

**Fix.** If the wall clock is near the threshold of a jump, the round ends no earlier than one round interval after the parent's header arrived, on the monotonic clock. A faulty proposer could still propose early or backdate, so a proposal that is no jump counts as backdated if one at the seal time would be. Neither is a validity rule. Waiting in every round was rejected without a trial, because it would add the proposal's latency to each round.

**Tests.** `clock_step_during_the_votes_of_the_parent_does_not_shorten_the_round` and `proposal_that_conceals_a_clock_step_is_ordered_after_a_worse_rank`. The first version of the former waited for a proposal, which a replica without a final fence does not make at height 2.

**Cost.** After a real pause within a proposal's latency of the threshold, a worse rank may win.

**Open.** A proposer that has fetched the parent without seeing its header does not wait, but its proposal is then ordered last. A correction in a slow height can leave less than the threshold to fall, and the chain then waits for up to 30 s: `known_issue_late_correction_of_a_held_step_delays_the_next_block`. Permitting that fall changes which timestamps are valid.
