# A slow listing outranked a later command of its cosigner

A model testing the clients delayed a listing's first request by 3 s. It replaced a later, final cancellation of the same wallet file, and the item was sold.

**Cause.** [Start times](slow-first-read-of-a-listing.md) were stored and compared only for `--wallet`. `--cosigner` and `transaction sign` had none.

**Failed attempt.** Every signing wallet stored and compared them. That fixed all three cases, but a model testing the change showed that a sponsor's wallet then demoted a seller's newest listing, and an item sold for 10 instead of 5,000. It is undone. The next attempt should use only the steps that the wallet's account signs.

**Test.** `known_issue_slow_listing_outranks_a_cosigned_cancellation`.
