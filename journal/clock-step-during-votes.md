# A clock step during a block's votes was not held

A model testing consensus stepped all clocks 32 s ahead between a block's prepare votes and the next height. A draw closed 20 s early, and the correction paused the chain for 36 s.

**Cause.** By the stepped clock the next round had already ended, so its block came at once. Its timestamp exceeded the round's end by 28 s, which the ledger confirms without a hold.

**Fix.** If the wall clock is near the threshold of a jump, the round ends no earlier than one round interval after the parent's header arrived, on the monotonic clock. A faulty proposer could still propose early or backdate, so a proposal that is no jump counts as backdated if one at the seal time would be. Neither is a validity rule. Waiting in every round was rejected without a trial, because it would add the proposal's latency to each round.

**Tests.** `clock_step_during_the_votes_of_the_parent_does_not_shorten_the_round` and `proposal_that_conceals_a_clock_step_is_ordered_after_a_worse_rank`. The first version of the former waited for a proposal, which a replica without a final fence does not make at height 2.

**Cost.** After a real pause within a proposal's latency of the threshold, a worse rank may win.

**Open.** A proposer that has fetched the parent without seeing its header does not wait, but its proposal is then ordered last.

**A late correction.** A correction in a slow height could leave less than 30 s to fall, and the chain then waited that long. Protocol version 5 permits a fall of over a round and 8 network delays. Permitting every fall that only cancels held jumps would be unsafe: the rise after a backdated block is confirmed, so faulty proposers could release a wrong step in parts. A validator therefore signs a short fall only if its own clock is behind the parent's timestamp. `block_follows_the_late_correction_of_a_held_step_within_three_rounds` covers 24 corrections in the simulator, after which the next block took 0.7 to 10.3 s.
