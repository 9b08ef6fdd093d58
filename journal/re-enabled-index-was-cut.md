# An index that was enabled again lost its history

A model testing the operator's tools ran a pruning node without its index from height 500, restarted it at 5,500, and enabled the index at 12,000. It still had every block, but the next snapshot pruned them, and `first_height` became 12,001.

**Cause.** The lag counted from the node's start only until the store was open, and then from the store's height.

**Fix.** It counts from the later of the two. `lag_of_a_disabled_or_enabled_index_counts_from_the_start` had asserted the wrong bound for an open store, and now asserts this one.

**Cost.** An index that cannot advance defers pruning for 8,192 heights after each start, as a disabled one does.
