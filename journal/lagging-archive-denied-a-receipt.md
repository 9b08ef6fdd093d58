# An archive without the last block denied an applied payment

A model testing archives looked up a payment of an [uncertified last block](uncertified-last-block.md) at two old archives, one of which lacked that block. The lookup said "has no receipt", after which the manual told the payer to sign again.

| Case | Cause | Fix |
| --- | --- | --- |
| Both behind a proxy: 12 of 180 lookups | The long poll's response replaced the first `pending`, and could come from the other node. | In both SDKs, only a proof replaces a `pending` without a cause. |
| Both as endpoints, the complete one down: every Rust lookup | One denial outranked a connection error. | As in TypeScript, another endpoint's failure outranks a denial by fewer endpoints than the confirmation count. |
| The lagging one alone, without `--allow-stale` | `/v1/receipts` does not check that the node is synced, and the error named no height. | Both SDKs follow a denial with a read of the state, and report its error. The denial states the node's height, which the manual compares with the plan's. |

**Limits.** A denial has no proof. With `--allow-stale`, archives that all lack the block still report no receipt up to their own height.

**Cost.** Each attempt that ends in a denial makes one more request. `NodeError::NoReceipt` has a second field.

**Tests.** The three `relaunch::lookup_` tests, and two in `incomplete-answers.test.ts`. With real processes, 0 of 90 lookups through HAProxy and nginx denied the payment. One of them exited with 4 without printing the `unverified_receipt`, which is a separate read.

The next tester still got 7 denials in 140 lookups through nginx, which sent the state read to a synced node. A denial below that state's height is now repeated once, and counts as a lagging node if it is still below.
Tests: `lookup_accepts_no_denial_below_the_height_of_the_same_endpoint` and its TypeScript counterpart.
