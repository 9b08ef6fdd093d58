# A private sale reset the order of its own listing

A model testing the clients proposed a sale whose first steps move the item to the buyer and back. `/sign` showed an ordinary sale. The seller signed, cancelled and listed at 90,000, and the buyer then got the item for 500.

**Cause.** A change of the owner set `listing_sequence` to 0, also within a group.

**Fix.** From version 3, an item that returns to an account within a transaction regains its number. That account's listing is compared with it even if the buyer's listing was the transaction's first. For version 2, the checks of all signers refuse a listing whose item its owner transfers in an earlier step.

**Rejected.** Failing only the listing would let a separate group, without any net effect, reset the number for a revoked sale.

**Cost and limits.** Signers refuse such a group under version 3 too, since they may not know the version. Under version 2, a separate group can still reset the number, as any change of the owner does.

**Tests.** `item_that_returns_within_a_transaction_keeps_its_sequence`, `detects_a_listing_whose_item_first_leaves_its_cosigner` and `an item that leaves its seller and returns does not escape a cancellation`. On real nodes, `/sign` refuses the request, and a sale that an earlier explorer signs fails with `stale_listing`.
