# An offline listing failed after a final cancellation

A model testing compatibility listed, cancelled and listed an item with the offline `signOperation`, each with an expiry 30 above the height. The last failed with `stale_listing`, which it had not in the previous release.

## Cause

A cancellation now stores the first number of its block, which equals the order of an expiry 61 above it. An offline listing is ordered by its expiry.

## Options

An offline signer cannot tell the ledger that it signed after that block: its listing equals one that was signed 31 blocks earlier with the greatest expiry. Ordering offline cancellations by their expiry again
would restore the old programs, but a delayed listing could then undo a final cancellation, and lose an item. A failed listing loses a fee.

## Fix and limit

The TypeScript signer uses the last block that a client of its process has verified, if that orders the listing later. A verified height is never from the future. An explicit `salt` keeps the old body, since it requests equal ones.

The break remains for a process without a client, and for Rust's `Signer::sign_operation`, which shares no state with a client. Those give a listing the final height plus 61 as its expiry.

`an offline listing applies after a final cancellation` shows the fix, and so does the reproduction. `offline_listing_with_the_greatest_expiry_follows_a_final_cancellation` shows the upgrade step.
