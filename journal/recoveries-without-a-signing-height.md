# Recoveries that version 3 did not order

A model testing version 3 found two ways around the [order of recoveries](delayed-key-operations.md). The ledger trusts the stated signing height, and two kinds of signers did not control it.

## The offline signers stated none

`Signer::sign_operation` and `signer.signOperation` added no sequence number, so a long validity counted as a late signature. A delayed `SetRecoveryKey` reinstated a removed key, which took the account.

They know no height, and the expiry bounds none without the chain's round interval. They now state height 0, the only one that is certainly final. These methods have no cosigners, so they can only set a key where none is set.
The cost is that they cannot set one after a removal, which needs a prepared transaction. `delayed_offline_recovery_key_does_not_return_after_its_removal` and its TypeScript counterpart show the fix.

## A cosigner accepted any

The payer of a recovery stated a future height, or none. `inspect` did not show it and `sign` accepted it, so the payer could withhold the recovery and undo a later one. Listings already had this check.

`inspect` now prints `recovery_height`. `sign`, `signTransaction` and `cosignTransaction` refuse an absent or future height if their signature authorizes the step. An offline signer must be given the current height,
and a request that a client of version 2 prepared must be prepared again. In Rust the check is [a separate call](rust-cosigner-had-no-height-check.md). `signs_no_recovery_that_a_later_one_could_not_revoke` shows the fix.

TypeScript's check had a gap, which a model testing the clients found. Without `height` it bounded the height by the clock, and so signed height 45 in a pause at height 5. It also accepted one height more than it was given.
It now accepts only a verified height, for listings too, and reads the state if the request states a later one. That read can take the read timeout before a refusal. `a cosigner takes no unverified height for final` shows it.
I left the extra height for listings at first, and the next tester sold an item after its final cancellation with it. `a seller does not sign a sale that no cancellation could revoke` now has that case.

The first finder's reproduction now stops at the refused `sign`. In a copy that continues, the account kept the later key in both variants, and an honest request was signed and then revoked.
