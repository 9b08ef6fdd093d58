# A slow listing outranked a later command of its cosigner

A model testing the clients delayed a listing's first request by 3 s. It replaced a later, final cancellation of the same wallet file, and the item was sold.

**Cause.** [Start times](slow-first-read-of-a-listing.md) were stored and compared only for `--wallet`. `--cosigner` and `transaction sign` had none.

**Fix.** Every signing wallet stores and compares them, and `transaction sign` stores the time of its signature.

**Cost.** One small file for each further wallet and item.

**Test.** Three more cases of `command_with_a_slow_connection_does_not_outrank_a_later_one`.
