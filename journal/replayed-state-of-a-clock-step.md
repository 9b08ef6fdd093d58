# A state from a clock step passed as current

A model testing known limits stepped the validators' clocks 30 minutes ahead and back, and then replayed an item's proof from the step. The command line showed the previous owner, even after it had verified a higher state. A future timestamp had the age 0, and the stored height lapsed after 25 s, on the assumption that the age limit excludes lower ones.

| Option | Result |
| --- | --- |
| Refuse every unconfirmed future timestamp | Not built. No read would work during a step, which the ledger is designed to survive. |
| Count the age of such a state from its confirmed time | Chosen. That time follows the true time during a step, so a live state passes and a replayed one ages. |

The stored height now binds for good, unless a lower state has a later confirmed time, which one chain cannot produce.

The tests are in `fallen_timestamps.rs` of the SDK. Two costs remain. A client whose clock is over 10 s slow refuses states while the jump of a long pause is held. A testnet that starts anew with its old genesis is refused until it confirms its first jump or passes the stored height, unless its `devnet.json.state` is deleted.

## When the true time reaches the timestamp

A client without a stored height still accepted the replay for 35 s, once the true time had reached its timestamp. Both SDKs now [ask further nodes](../docs/spec/clients.md#verification) whenever a state is too old by its confirmed time, and refuse it if one proves enough later blocks. The tests are `other_node_refutes_the_state_of_a_corrected_step` and its counterpart in `web/sdk/test/chain-view.test.ts`. While a jump is held, this costs a client up to seven requests in 25 s, and one read waits up to 1 s for them.

**Open.** No rule helps if no correct node answers: `known_issue_client_without_a_stored_height_accepts_the_state_of_a_corrected_step`. Take one chain whose clocks step ahead by 30 minutes, and another that pauses for 30 minutes with too few witnesses. They have the same blocks, and a faulty node can replay those of the first at the times at which a correct node serves those of the second. A client that refuses the first refuses every state for an hour after such a pause.
