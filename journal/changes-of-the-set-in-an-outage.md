# An exit or a join removed the running quorum

A model testing groups stopped two of seven validators while a third waited for its exit. The chain admitted the exit and halted, with five processes running. A bond whose node had never started did the same.

**Cause.** The end of an epoch compared exits with the groups and the minimum of four, and joins with nothing.

**Fix.** From protocol version 5, an exit waits unless the resulting set has a [running quorum](../docs/spec/membership.md#the-running-quorum). A joiner must show by heartbeats that it runs, so ordinary joins keep their pace.

At first an absent joiner waited only while the samples showed an outage, so it still halted the chain if the outage had just begun. A running joiner never lowers the number of tolerated faults, so admitting only those needs no knowledge of an outage. A bond whose node never starts now stays queued, and its owner can exit at once.

Validators that withhold their votes look like crashed ones, and a heartbeat prevents an ejection. These options were compared by reasoning:

| Option | Result |
| --- | --- |
| Count a heartbeat as running | A node that cannot vote still sends them, and the exit halts the chain. |
| Eject after an hour without a vote | One vote in each hour blocks the exit for ever. |
| Admit the exit after a timeout | In a long outage, the validators that failed last count as running. |
| **Eject those that were absent at each blocked epoch end of an hour** | Blocking needs nearly a third, so the faulty ones cannot take turns. |

The margin is a hundredth of the set, since 10,000 validators with exactly a quorum would pause at each restart. A margin that keeps the absent share at 30% was rejected, because it lets the tolerated faults stop all exits.

**Tests.** `tests/state/exits.rs` in the membership crate runs versions 4 and 5.

**Cost.** An epoch end with a queued exit or join reads each validator's last vote, up to three times. A node that awaits its join sends a heartbeat in each half epoch. A validator that sends only heartbeats can now be ejected.

**A joiner that could not vote.** A model testing the operator's tools bonded a node with a mistaken checkpoint while one of four validators was down. It sent heartbeats, joined, and halted the chain. A node outside the set now sends none while a checkpoint is pending: `joiner_sends_no_heartbeat_while_a_checkpoint_is_pending`. An exited validator in that state signs no shares either, and now pays the ejection penalty after an hour.

A faulty joiner, which includes one with a wrong clock, can still send heartbeats and then not vote. No proof before its join binds it afterwards. It halts the chain only if the faults then exceed 30% of the new set.

**Open.** A set is fixed an epoch ahead, so an outage that starts in that epoch, or since the last sample, meets the set after an exit: `known_issue_exit_removes_the_quorum_early_in_an_outage`.

No rule can remove that window. Seven validators tolerate two crashes, and six only one. If the exit is ever admitted, some last vote makes it irrevocable, and two validators can crash right after it. Up to then the execution equals a healthy one. A bound on the net change cannot help, since the change is one. Those two are over 30% of the new set. Counting two exits in a row, crashes of 30% of the old set can halt the new one only for sets of 7, 8, 10, 11, 14, 17 and 20.
