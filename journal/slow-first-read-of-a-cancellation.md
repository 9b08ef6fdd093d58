# A slow cancellation removes a later listing

A model testing the clients delayed a cancellation's first request by 4.5 s. It removed a final listing that the same client had started five rounds later. No item is sold. The bug is open.

**Cause.** The cancellation's [bound](listing-ties.md#a-delayed-cancellation) comes from the state and the time after the read.

**Failed attempt.** The Rust SDK searched the history for the last block with a timestamp up to the call's start, and took the bound from that. The later listing then stayed. But with a slow clock and a current node, the blocks of an *earlier* listing also seem to follow the start, so the cancellation failed and the item stayed for sale. Both runs give the client the same answers at the same local times. That is worse than the bug, so the change was dropped.

**Not built.** A client could limit the bound to the number of its own later listing. Another client's earlier listing [can have a higher number](slow-first-read-of-a-listing.md), and the cancellation would no longer remove it.

**Tests.** `known_issue_slow_cancellation_removes_a_later_listing` records the bug. `cancellation_with_a_slow_clock_removes_an_earlier_listing` fails with the attempt.
