# Overlapping listings slowed down exponentially

A model testing the clients started a TypeScript listing every 2 s, with 500 ms rounds and a latency of 700 ms. After one delayed read, the calls took 7, 10, 16, 25, 38, 58 and 89 s, and only 7 of 60 ended.

**Cause.** A listing needs the last block before its call. Both SDKs read the history backward from the newest block, one request for each, while they held the mutex. The chain grew faster than that, so each queued call had more to read.

**Fix.** An exponential search upward from the call's first state, which is usually that block already. A bound from the round interval, as the finder suggested, would still read every block after a slow round.
A model testing the fix found that the search failed if a first read lagged by more than the other nodes retain. It now skips a pruned entry, and fails only if the result could be among those. Rust at first missed a `pruned` that a lagging endpoint's `not_final` outranked; no test covers its handling.

**Cost.** Behind a lagging node, a listing takes about twice the logarithm of the lag in requests, instead of one or two.

**Tests.** `a delayed listing does not read every block that has followed its start` and `a listing skips the pruned history above a lagging first read`. For Rust, `waiting_listing_states_the_last_height_before_its_call` checks only the search's results. In the finder's case all 60 calls ended, within 5 s each (one run).
