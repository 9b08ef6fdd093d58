# Two pauses of four days needed the operators

A model testing consensus paused a chain for four days, let it finalize 15 blocks, and paused it for four more. Every validator then waited for a checkpoint.

**Cause.** Nodes and clients aged keys from the confirmed time, which lags by a held pause for 720 blocks.

**Fix.** From protocol version 5, a bond's lock starts at the highest timestamp that the chain has had. Nodes and clients can therefore age keys from the timestamp, even from one that later falls, and a checkpoint states it. Nothing then needs a recent confirmed time, so the ledger holds jumps of any number and length. That also removes the rule that [confirmed all but 3.4 days](time-at-restarts.md) after an expired tip.

## The first attempt closed draws early

At first only nodes aged from the timestamp. So that clients accepted the chain, a block confirmed whatever the held jumps had above 5.9 days. A model testing version 5 stepped the clocks twice by six days, on real processes, and the chain confirmed six days of future time. Version 4 had suspended the validators instead.

That attempt rested on a wrong guess: that released clients recompute a checkpoint's time, so that it cannot state another. A checkpoint's digest covers whichever time it states, and no client compares that with a state.

| Option | Judgement, by reasoning |
| --- | --- |
| Limit the sum of the held jumps | A pause of four days leaves room for 2.8 days, so a wrong step of three days becomes irreversible. |
| Suspend the validators unless attestations have confirmed the first pause | Safe, but two outages of over two thirds halt the chain. |
| Hold everything, and let clients age keys from the confirmed time | Safe, but every client fails for up to an hour, and then needs a new checkpoint. |
| **Hold everything, and age all keys from the timestamp** | Neither a halt nor an early close. |

**Tests.** `two_clock_steps_of_six_days_confirm_no_future_time`, `pauses_and_steps_that_add_up_confirm_no_future_time` over 46,656 sequences, `two_pauses_of_four_days_expire_no_checkpoint` and `bond_stays_locked_for_an_evidence_period_after_the_highest_timestamp`. `steps_and_pauses_in_a_row_at_their_limits_confirm_no_future_time` passed 60 seeds in the simulator, of which CI runs two. Each has 16 events with correct, with backdating and with postdating proposers.

Four real processes with a hold of 720 blocks had their clocks 6, 12 and 400 days ahead. The first attempt settled a draw two days early, and halted after the correction. Now the confirmed time followed the true time, and the chain resumed. A client without a checkpoint URL then read across three steps of four days that it shared. `corrected_steps_beyond_the_evidence_period_close_no_draw` repeats the first part.

## Cost

- After a corrected step, bonds whose duties end before its timestamp unlock later by up to that step. One step adds less than a week, since a longer one suspends the validators, unless operators confirm it.
- A checkpoint from a wrong step expires late by that step, which is safe. But nodes keep key paths for only an evidence period of blocks, so they can answer `pruned` for one that has not expired. A client stores such a checkpoint only if its own clock shares the error, and replaces it at its next read.
- While jumps of over 6.8 days are held, a client of an earlier release needs a checkpoint URL.
