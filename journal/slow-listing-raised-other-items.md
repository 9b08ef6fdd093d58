# A slow listing raised the numbers of other items

A model testing the clients delayed the first read of one TypeScript listing by 4 s. A listing of another item, whose own read was fast, then replaced another client's later price. The slow listing also replaced a cancellation from `signer.signOperation` that its own client sent. The Rust SDK had both bugs.

**Cause.** Each listing inherited the client's last number when it got the mutex, and a slow read raises that number. Only the calls that create a cancellation [recorded it](slow-first-read-of-a-listing.md) for pending listings.

**Fix.** A listing inherits the numbers that were selected before its start, and later ones only of calls that share an item with it. Every send records its cancellations.

**Rejected.** A send cannot order a *listing* that was signed offline. It may be the repetition of an old one, which must not outrank the pending call.

**Cost.** A listing fails with `stale_listing` if its client [resends an older cancellation](resent-cancellation-revokes-a-listing.md) during the read, and had not yet verified that cancellation's block.

**Tests.** `slow_first_read_raises_the_number_of_a_later_listing_only_for_the_same_item`, `slow_first_read_does_not_replace_an_offline_cancellation_that_its_client_sends`, and their counterparts in `web/sdk/test/listings.test.ts`. On real nodes, both earlier listings now fail with `stale_listing`.
