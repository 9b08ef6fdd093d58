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

A model testing version 3 delayed a cancellation, which then removed a later final listing. A cancellation has the highest number so that it revokes listings that its signer has not seen, and that number states no signing height.
Ordering it by a height would let such a listing survive, which loses an item instead of a listing. `known_issue_delayed_cancellation_removes_a_later_listing` records it.
