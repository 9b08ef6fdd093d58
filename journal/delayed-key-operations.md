# Delayed key operations

## Problem

A model testing the ledger delayed a recovery until a later one was final. The first then reinstated its key, which spent. A model reviewing the code did the same with
`SetRecoveryKey`. The manual also admitted that a change back to a key revives its signatures. The only order was that a key change revokes what the account's key
signed, and a recovery is signed by two bare keys.

## Rules of version 3

**A recovery height** orders `RecoverAccount` and `SetRecoveryKey`. `ChangeKey` does not raise it, since a thief could then fail every recovery.

It needs a signing height, and a transaction had none. A new extension would be malformed for every released node. But `listing_sequence` is valid on any transaction and
already states a height, so the SDKs now add it to these operations, on chains of both versions.

Released clients omit it. For them the ledger assumes the default validity, and takes the height from the expiry. It stores that height instead of the block's, because those clients
sign from a cached state, and their next operation would otherwise fail.

**A replaced key cannot return for a day.** A signing height cannot fix this case: a transfer has none, and its expiry only shows that it was signed within the last day.

| Option that was rejected | Reason |
| --- | --- |
| Fail a long-lived operation without the extension | It breaks the released offline recovery, and an attacker can wait for the last minute of the validity, when it looks fresh. |
| Remember every replaced key | A recovery pays for no state and must work in a full one, so the list would be free and unbounded. |
| Limit the changes of a day | A thief could use up the limit. |
| A field in the account, or a new failure | Released clients could not verify the leaf or the receipt. |

The histories therefore have their own tree, which `replay_set_hash` covers once it is not empty. The failures are `recovery_key_required` and `weak_public_key`, whose names now fit less well.

## Limits and cost

- A released client's operation with a long validity still counts as signed later. One with a short validity can fail for up to a minute after another.
- Two operations that a released client signs from one cached state have one expiry, and either can undo the other. A model testing version 3 showed that with the TypeScript SDK and recoveries 2 s apart.
  Failing the tie would also fail that client's recovery right after its own `SetRecoveryKey`. `known_issue_recoveries_without_a_sequence_tie` records it.
- An account remembers 16 keys. After more changes in one day, its owner can return to an earlier key.
- A pending recovery to a new key overrides a later `ChangeKey`. The ledger cannot tell that change from a thief's.
- Of two such operations that were signed before either was final, the second fails.
- Each operation grows by about 6 bytes, and its SDK reads the current state first. Histories are not part of `state_bytes`.
- The load generator drew its players' keys at random from 64, which would now fail. It takes them in order.

## Evidence

The ledger's `delayed_keys` tests run the delayed operations under both versions, and version 2 applies each of them. `thief_cannot_invalidate_a_recovery_that_is_already_signed` changes the key 40 times first.
`activates_version_3_by_signal_without_one_validator` shows the bug and its fix on one chain of real nodes.
