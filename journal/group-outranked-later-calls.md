# A group that cancelled and listed an item outranked later calls

A model testing the order of listings sent a group that cancels an item and lists it at 5, and 0.7 s later a listing at 90,000. The later one failed with `stale_listing` in 27 of 30 pairs. After a delay, so did a later cancellation, and the item sold for 5.

**Cause.** [An earlier fix](cancellation-beside-a-listing.md) let the group's listing keep the block's limit that its cancellation had stored. The listing then counted as signed after its own block.

**Fix.** That rule is removed: a listing always stores its own number.

**Cost.** Such a group is ordered by its creation, like any prepared listing. A listing that was created after it has the same bytes whether it was signed before or after the group, so no rule can serve both.

**Unchanged.** A cancellation whose item stays unlisted still stores the limit. Until its block, a new listing of that item fails, and so does a group that cancels the item again beside a listing. The same holds after a plain cancellation.

**Test.** `group_that_cancels_and_lists_an_item_is_ordered_as_its_listing`.
