# A repeated call with an explicit salt paid twice

A model testing the clients called TypeScript's `executeGroup` twice with equal `salt`, `expiry` and `maxFee`, to create an account with 1,000,000 coins and a recovery key. Both calls applied. No fault was needed.

**Cause.** The [order of recoveries](delayed-key-operations.md) added a sequence number from the state and the clock, so the bodies differed in a field that the caller cannot set. Listings had that defect in the previous release too.

**Fix.** With a salt, the number depends only on the arguments: it states the height that lies one default validity before `expiry`. A new account's first recovery key states height 0, and a cancellation takes the highest number. The Rust SDK and the command line accept no salt.

**Rejected.** Omitting the number, as the previous release did, lets a recovery with a long validity undo later ones. Using the current height only for a distant expiry would change the body once that expiry comes near.

**Cost.** With a salt, a listing or a recovery step cannot have more than the default validity. With less, it can fail after a recent cancellation or recovery. A delayed cancellation with a salt removes later listings.

**Test.** `repeated-calls.test.ts`.
