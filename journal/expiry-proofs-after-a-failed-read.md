# One failed read disabled a block's expiry proofs

A model reading the code found that the tree over a large block's retired IDs was cached even if its read had failed. Every later request for an expiry at that height was `unknown`, for as long as those results stayed in memory.

Only a complete tree is cached now. Two concurrent first requests can each build it, where one used to wait. `large_record_yields_the_same_proofs_without_loading_its_retired_ids` truncates the file for one request and restores it. I did not show this on real processes.
