# A pause of an hour delayed draws by another hour

The [hold of a jump](confirmed-time.md) was an accepted limit: after a pause, draws closed late by its length for 720 blocks. Models that ran their own workloads kept reporting it.

**Cause.** In the blocks, a pause equals a wrong step of the clocks. On the nodes it usually does not, because a monotonic clock counts a pause and ignores a step.

**Fix.** From protocol version 5, validators that have run throughout [attest](../docs/spec/time.md#attestations) a lower bound of the time. Once over a third have, one of them is correct, and the confirmed time rises to that bound. The carrier is a heartbeat's nonce, so no message or format changes for released clients.

| Option | Judgement, by reasoning |
| --- | --- |
| A flag in the header that voters check | It needs a quorum of witnesses, and a pause usually means that a third was down. |
| Attest that a jump was true, and release all of it | A lagging node reaches a wrong timestamp later, and would attest it. |
| **Attest a time, and confirm only that** | The statement stays true whenever it arrives. The time of its delivery stays held. |

Nobody can predict or steer a draw with it. Faulty validators can only move the block that confirms a true pause, as they can with congestion, and the deciding beacon follows that block's finality.

**Tests.** `tests/simulator/pauses.rs` uses the default parameters. `random_pauses_and_steps_confirm_no_future_time` passed 60 seeds, of which CI runs four. Its 600 episodes mix steps of 31 s to three days at random moments of a round with pauses of up to 200 s. On real processes, one run of the audit passed after four of ten nodes were down for 40 s and the others had attested that.

**Cost.** Each witness sends one heartbeat after a pause of over 30 s, which is about 1 MB among 10,000 validators. With too few witnesses it repeats that six times in the hour.

**The audit** at first only bounded the attested time from above, and took any lower one from the certified state. It now verifies each heartbeat's signature, and computes the time exactly. Its scenario `pauses` lets four and then three of ten nodes run. That record passes, and fails with a threshold that is one higher or one lower.

## Two of seven could attest any time

The author of that model found this while specifying which set counts. The last block of an epoch replaces the state's sets before its transactions execute, so it took the threshold from the next set and the senders from its own. Before an exit from seven validators to six, two sufficed. With any jump held, two faulty validators could then attest the largest time, which ends every later hold at once. A block now reads the size of its set when it begins. The test is `last_block_before_an_exit_counts_attestations_by_its_own_set`.

## No rule helps a pause with fewer witnesses

If at most a third has run throughout, the hold stays: `known_issue_pause_of_over_two_thirds_delays_draws`. Take seven validators.

- In one execution, five machines are down for an hour, and two run.
- In the other, those five reboot at once with clocks that are an hour ahead, for less than the hold. The other two are faulty, and send what they sent in the first.

The five get identical inputs, and are a quorum. A rule that closes a draw on time in the first execution closes it an hour early in the second, which is within the assumptions. A monotonic clock that survives the restart of a process would add witnesses only on machines that have not rebooted.
