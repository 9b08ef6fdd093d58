# A repeated call with an explicit salt paid twice

A model testing the clients called TypeScript's `executeGroup` twice with equal `salt`, `expiry` and `maxFee`, to create an account with 1,000,000 coins and a recovery key. Both calls applied. No fault was needed.

**Cause.** The [order of recoveries](delayed-key-operations.md) added a sequence number from the state and the clock, so the bodies differed in a field that the caller cannot set. Listings had that defect in the previous release too.

**Fix.** With a salt, the number depends only on the arguments: it states the height that lies one default validity before `expiry`. A new account's first recovery key states height 0, and a cancellation takes the highest number. The Rust SDK and the command line accept no salt.

**The first fix lost an item.** It derived a listing's number in the same way. A model testing it repriced an item with a salt, and an earlier, delayed listing with a higher number then sold it for 1 coin. No number can both repeat and exceed all earlier ones, so a listing with a salt is now an error. An applied recovery revokes earlier ones whatever its number.

**Rejected.** Omitting the number, as the previous release did, lets a recovery with a long validity undo later ones. Using the current height only for a distant expiry would change the body once that expiry comes near.

**Cost.** With a salt, a recovery step cannot have more than the default validity, and with less it can fail after a recent one. Its ID differs from the previous release's, so a call that is repeated across the update executes twice; the changelog has the upgrade step. A delayed cancellation with a salt removes later listings.

**Test.** `repeated-calls.test.ts`.

## The default maximum fee

A model testing the clients then repeated a transfer with equal `salt` and `expiry` and no `maxFee`, 15 blocks later. Both applied: the default was 84 and then 4, because it followed the distance to the expiry and the current prices.

**Fix.** With a salt, the default follows the base prices and counts the expiry from height 0, as the offline signer does. The default expiry follows the state too and has no such substitute, so a salt without `expiry` is an error.

**Rejected.** Requiring `maxFee` would break programs that the fixed default keeps working.

**Cost.** That default does not rise with congestion. With a near expiry, the ID differs from the previous release's.

**Test.** `the default maxFee depends on neither the height nor the prices` and `refuses a salt without an expiry`. On real nodes, the two calls now have one ID.
