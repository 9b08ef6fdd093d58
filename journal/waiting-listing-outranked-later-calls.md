# A waiting listing outranked later calls

A model testing the order of listings started a listing at 5, and 150 ms later a cancellation or a listing at 90,000. Both applied, and 12 of 80 items stayed at 5, without any fault. With a clock 3 s ahead, 43 did.

**Cause.** A listing [waited for a current state](listing-from-a-lagging-node.md), and took its number from the end of the wait. That was above the block of a cancellation that had not waited. Waiting listings got their numbers in the order of their polls.

**Fix.** In both SDKs and the command line, the number states the start of the call: the last block up to that time, the time since, and the counters as they were then. That orders the calls of different processes too. One client also numbers its listings in call order. The wait no longer includes the last `2D` of a round, since a block with a later timestamp cannot change the number.

A fast clock makes a later cancellation's block seem earlier, and looks exactly like a lagging node. So a listing never outranks a cancellation in a block that its first read lacked.

**Rejected.** One queue for listings and cancellations would order only one process, and would hold a cancellation back while its node lags.

**Cost.** A listing that has waited reads its item, and a history entry for each block that it skipped after its start. If its node lacked an earlier cancellation, it fails with `stale_listing` and must be repeated.

**Tests.** `waiting_listing_does_not_replace_a_later_call`, `waiting_listing_states_the_last_height_before_its_call`, `waiting_command_does_not_outrank_a_later_one` and `a waiting listing outranks no later call of any client`.
