# A resent cancellation revokes a concurrent listing

A model testing recent fixes resent an old, final cancellation while the same client listed that item. The listing failed with `stale_listing`. Both SDKs have the bug, and it is open. No item is sold. On a devnet, the listing applies if the client first awaits the resend or reads the state.

**Cause.** Every send [records its cancellations](slow-listing-raised-other-items.md) for pending listings. A cancellation counts as later if its block is above the height that the client knew at the listing's start. That height is 0 for a new client.

**Failed attempt.** The TypeScript SDK ignored a cancellation whose block had a timestamp up to the listing's start. On a devnet, the listing then applied. But with a clock 3 s fast, the block of a *new* cancellation also seems to precede the start. A slow listing then no longer failed after a cancellation that its client had sent during the first read. That can sell an item, so the change was dropped.

**Rejected.**

- A node's answer that it already has the transaction is unverified, and a proxy's repeated request causes it too.
- The height that the client knew at the send is also 0 for a new client.
- Block timestamps have a [lower bound](../docs/spec/protocol.md#notarization) of a whole view. A rule with that margin would need history reads, and would still refuse the listing after a recent cancellation.

**Tests.** `known_issue_resent_cancellation_revokes_a_concurrent_listing` records the bug. `slow_first_read_with_a_fast_clock_does_not_replace_a_sent_cancellation` gives the listing the same answers, and requires the opposite result. `a slow listing with a fast clock does not replace a cancellation that its client sends` fails with the attempt.
