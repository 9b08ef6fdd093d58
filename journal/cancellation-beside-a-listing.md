# A cancellation beside a listing revoked too little

A model testing the clients prepared a group that cancels one item and lists another, signed a private sale of the first, and then signed and sent the group. It applied, and the buyer still executed the sale.

**Cause.** A transaction has one sequence number. Beside a listing or a recovery step, that is the number of its creation, and the cancellation stored only that plus 1.

**Fix.** From version 3, such a cancellation stores its block's limit. A later listing of that item in the group [stores its own number](group-outranked-later-calls.md). For version 2, the command line stores the number of each item's last listing beside the wallet, and `sign` refuses a step with a lower one.

**Cost.** A listing that is signed before the group's block fails, as after any cancellation. The command line keeps one small file for each item that it has listed.

**Open.** A prepared *listing* is still ordered by its creation. A signature has no time, so the ledger gets the same bytes in both orders of signing, and [revoking all earlier listings](listing-from-a-lagging-node.md) would invert the usual order. The SDKs' signers keep no state, so only the command line refuses. `known_issue_prepared_listing_is_ordered_by_its_creation` records it.

**Tests.** `cancellation_that_shares_its_number_revokes_every_listing_before_its_block` and `signs_no_prepared_step_that_a_signed_listing_could_replace`. On real nodes, the sale now fails with `stale_listing`.
