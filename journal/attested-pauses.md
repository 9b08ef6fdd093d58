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

**Cost.** Each witness sends one heartbeat after a pause of over 30 s, which is about 1 MB among 10,000 validators. With too few witnesses it repeats that six times in the hour. The audit has no model of the validator set, so it only bounds the attested time from above.

**Open.** If at most a third has run throughout, the hold stays: `known_issue_pause_of_over_two_thirds_delays_draws`. Those could all be faulty, and the others have the inputs of a start with wrong clocks. A clock that survives the restart of a process would extend the fix to machines that have not rebooted.
