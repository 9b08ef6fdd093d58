# A state from a clock step passed as current

A model testing known limits stepped the validators' clocks 30 minutes ahead and back, and then replayed an item's proof from the step. The command line showed the previous owner, even after it had verified a higher state. A future timestamp had the age 0, and the stored height lapsed after 25 s, on the assumption that the age limit excludes lower ones.

| Option | Result |
| --- | --- |
| Refuse every unconfirmed future timestamp | Not built. No read would work during a step, which the ledger is designed to survive. |
| Count the age of such a state from its confirmed time | Chosen. That time follows the true time during a step, so a live state passes and a replayed one ages. |

The stored height now binds for good, unless a lower state has a later confirmed time, which one chain cannot produce.

The tests are in `fallen_timestamps.rs` of the SDK. Two costs remain. A client whose clock is over 10 s slow refuses states while the jump of a long pause is held. A testnet that starts anew with its old genesis is refused until it confirms its first jump or passes the stored height, unless its `devnet.json.state` is deleted. A client without a stored height still accepts the replay for 35 s, when the true time reaches its timestamp: `known_issue_client_without_a_stored_height_accepts_the_state_of_a_corrected_step`.
