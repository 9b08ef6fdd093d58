# Two pauses of four days needed the operators

A model testing consensus paused a chain for four days, let it finalize 15 blocks, and paused it for four more. Every validator then waited for a checkpoint.

**Cause.** A node aged its tip from the confirmed time, which lags by a held pause for 720 blocks.

**Fix.** From protocol version 5, a bond's lock starts at the highest timestamp that the chain has had. A node can therefore age its tip from the timestamp, even from one that later falls. [An earlier design](confirmed-time.md) rejected this because a step of years would lock bonds for years. But such a step suspends the validators, so one step adds less than a week.

Limiting the sum of the held jumps was rejected. A pause of four days would leave room for a hold of 2.8 days, so a wrong step of three days would become irreversible.

Clients still age keys from the confirmed time, so the block that exceeds their maximum age must confirm something. It holds its own jump, or 7/8 of that age if that is more. A single wrong step thus stays reversible.

**Tests.** `pauses_of_four_days_in_a_row_expire_no_tip`, `bond_stays_locked_for_an_evidence_period_after_the_highest_timestamp`, and in the simulator `pauses_of_four_days_in_a_row_need_no_operator`.

**Cost.** After a corrected step, bonds whose duties end before its timestamp unlock later by up to that step. Several wrong steps that add up to over 6.8 days used to suspend the validators, and now confirm what exceeds 5.9 days. They equal the pauses that must now end unaided.

**The fix thus breaks a promise.** A model testing version 5 confirmed 6 days of future time with two steps, on real processes: `known_issue_two_clock_steps_of_six_days_confirm_a_future_time`. The assumptions first excused that, which was a weaker promise and is withdrawn. A draw that closes early is worse than a halt that operators can end, so the next attempt should suspend the validators again unless attestations confirm the earlier pause. That is not tried.

**Open.** A client's checkpoint from between the pauses expires, unless [attestations](attested-pauses.md) had confirmed the first: `known_issue_two_pauses_of_four_days_expire_a_checkpoint`. Released clients recompute a checkpoint's time from the confirmed time, so it cannot state another.
