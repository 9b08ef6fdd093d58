# Ties and future numbers among listings

## Problem

A model testing the ledger signed a listing and a cancellation with a slow clock. Both got one sequence number, the ledger accepted an equal one, and the delayed listing sold the item.
A model testing the clients found that a number from the future beats every cancellation, because the ledger limited the stored number and not the compared one.

## Rules of version 3

A listing from the future fails. A cancellation stores its number plus 1. Of two listings with one explicit number, the second fails. Listings that are ordered by expiry are exempt, since all of one round tie.

- **Cancellations may be from the future.** The first design failed them too, but the SDKs give them the highest number, which protects chains of version 2.
- **A cancellation does not always store its block's limit.** That would protect released clients with a lagging node too, but fail the listing that they sign from a cached state right afterwards.
- **A transaction is compared once for each item.** Otherwise a group that cancels and lists would fail on its own cancellation.

## Limits

- A listing that is withheld until its height arrives is no longer from the future. Signers must still refuse it, which they do.
- A delayed cancellation with the highest number removes a later listing. That loses no item.
- The order starts anew with each owner. Keeping the number would block a buyer's listing that is ordered by expiry for up to 60 blocks.
- A released client that cancels through a node that lags behind its listing's is not protected.

## Evidence

`listing_from_the_future_fails_and_a_cancellation_may_have_the_largest_sequence` and `cancellation_wins_a_tie_and_a_delayed_listing_loses_it` run each block under both versions, and version 2 applies the listings that version 3 fails.

## A delayed cancellation

A model testing version 3 delayed a cancellation, which then removed a later final listing. A cancellation had the highest number so that it revokes listings that its signer has not seen, and that number states no signing time.

Its number is now `2^52` plus a bound on the listings that can exist when it is signed, from the known height and the rounds since. Version 3 fails it if the item has a listing above the bound. Version 2 still sees a number above every listing's.
The bound decides only whether the cancellation applies. An applied one stores its block's limit as before, so a wrong bound gives a failure receipt, and never a listing that survives a confirmed cancellation. A cancellation costs one more read.

| Rejected option | Flaw |
| --- | --- |
| The signer's known height | A cancellation through a lagging node fails. |
| The bound as a plain number, without a ledger rule | With a low bound, the cancellation applies and a pending listing then sells the item. |
| Milliseconds, compared with the listing's offset | A difference between two clocks alone fails a cancellation. With heights, it takes both a lagging state and a slow clock. |

**A window stays open.** A cancellation from height `h` and a listing from `h + 1` have the same bytes in either order of signing, if the node and the clock of the first may lag by a round. Any rule must choose for both orders, and this one removes the listing, which loses no item.
The same holds at any distance for an offline signer, and a pause widens the window by its length. `known_issue_delayed_cancellation_removes_a_listing_of_the_next_height` records it.

`cancellation_removes_only_a_listing_up_to_its_height_bound` and `delayed_cancellation_keeps_a_later_listing_from_version_3` run under both versions.
On a devnet, a listing that was signed 6 blocks after a withheld cancellation now stays, and a cancellation still wins with a lagging node and with a slow clock.
