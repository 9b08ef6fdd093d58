# A listing with a slow first read replaced later calls

A model testing the order of listings paused the endpoint of `item list --price 5` for 3 s, while the same wallet cancelled or listed at 90,000 through another node. Both commands succeeded, and the price ended at 5 in 24 of 24 runs. One TypeScript client whose state request was delayed replaced its own later cancellation.

**Cause.** A listing's number is [at least the height of its first read](waiting-listing-outranked-later-calls.md), and a slow read already includes the later call's block. The command line also took its start time after it had connected.

**Fix.** Each SDK client records which items of its pending listings a later call cancels. If such a cancellation has applied, the listing gets the height that the client knew at its start. A command stores its start time for each item before it selects a number, and afterwards [fails](slow-listing-of-a-cosigner.md) if a later time is stored. So either the earlier command sees the later one, or it has its number first.

**Cost.** One small file for each item that a wallet lists or cancels. A command that overlaps a later one for its item can fail, even if the later one is never sent.

**Open.** Another client's call during the slow read can still be replaced. Only that block's timestamp says that it is later. A client with a slow clock sees the same answers at the same local times for a cancellation whose receipt preceded its call, and that listing must apply. So a number below the first read was rejected. `known_issue_slow_first_read_outranks_another_client` records it.

**Tests.** `slow_first_read_does_not_replace_a_later_cancellation`, `command_with_a_slow_connection_does_not_outrank_a_later_one` and `a listing with a slow first read does not replace a later cancellation`.
