# A delayed listing replaced a later cancellation

This entry covers the Rust SDK and the command line.

## Problem

Models testing the ledger and the clients lost an item after a confirmed cancellation, on one machine. A sequence number is the signer's known
height plus the time since that block. The cancellation got a lower number through a lagging node or a cached state, and an equal one with a slow clock.
A buyer could also propose a private sale with the number 2^53 - 1. `inspect` did not show it, and no cancellation revoked it.

## Fix

A model reviewing the reports noted that the ledger clamps the number that it stores, but not the one that it compares. So:

- A cancellation takes the highest number. The ledger stores its block's first one, which revokes everything signed before, whatever the signer knew.
- A listing reads the state instead of using one of up to 15 s ago. The command line also stores the wallet's last number, under a lock.
  It ignores a stored number far above the current height, which a test chain that starts anew leaves behind; using it would make listings irrevocable.
- `inspect` shows the number and the height that it claims, and `sign` refuses a height that is not final.

Adding the elapsed rounds to the height was rejected: in a pause that gives a number from the future.

An offline signer knows no height. The expiry is no useful bound, since a sale that claims the height before its expiry is irrevocable for its whole
validity. `sign` therefore needs a node, or `--height`. The first version exempted a file that only the seller signs, which
[was a mistake](offline-listing-height.md).

## Cost and limits

A delayed cancellation removed a later listing, until it [got a bound](listing-ties.md#a-delayed-cancellation), and a listing that is signed before a cancellation's block fails. Neither loses an item. A listing costs one read.
Two listings from different machines are still ordered by height and clock, and the order still restarts with a new owner.

## Evidence

`signer_with_an_old_state_replaces_a_delayed_listing`, `orders_the_listings_of_one_wallet_without_a_clock` and
`signs_no_listing_that_a_cancellation_could_not_revoke` fail without the fix. On real nodes, the cancellation won with a lagging node and with a slow clock.
The reproduction of the private sale required `sign` to succeed. In a copy that goes on after its refusal, the seller kept the item.
