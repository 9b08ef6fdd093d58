# A slow listing outranked a later command of its cosigner

A model testing the clients delayed a listing's first request by 3 s. It replaced a later, final cancellation of the same wallet file, and the item was sold.

**Cause.** [Start times](slow-first-read-of-a-listing.md) were stored and compared only for `--wallet`. `--cosigner` and `transaction sign` had none.

**Failed attempt.** Every signing wallet stored and compared them for all steps, and a superseded listing got height 0. A model testing the change showed that a sponsor's wallet then demoted a seller's newest listing, and an item sold for 10 instead of 5,000.

**Fix.** Every signing wallet stores and compares them, but not for the steps of other accounts. `transaction sign` stores the time of its signature. A superseded command now fails before it signs, because height 0 is unsafe even with that filter: all steps share one number, so one seller's wallet would demote another seller's listing in the group, and the later command may never be sent.

**Cost.** One small file for each further wallet and item. The earlier of two overlapping commands exits with 1, even if the later one fails. A wallet that records no account counts every step as its own, which can only cause that error.

**Tests.** `command_with_a_slow_connection_does_not_outrank_a_later_one` and `later_command_affects_only_listings_of_its_account_and_item`. On real nodes, the item stays unlisted in all three cases of the report, and both cases with a sponsor keep the price of 5,000.
