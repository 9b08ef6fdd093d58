# A catch-up discarded the index's history

A model testing the limits of data stopped a pruning node with an index for 10,000 heights. Execution then outran the index by over 8,192 heights, pruning removed the index's snapshot, and every history got 410.

**Cause.** The limit of 8,192 heights was meant for an index that has stalled, and assumed one block in each round. A catch-up executes hundreds in that time.

**Fix.** `IndexLag` does not count the blocks that the node executes while it is not synced, nor the lag at its start. That allowance shrinks with the lag, so an index that stalls or keeps falling behind still loses its base after 8,192 heights. The allowance ends while less than 4 GiB of the disk are free.

**Rejected.** A catch-up that waits for the index would delay a validator's votes, and the manual promises that execution never waits. A limit in wall time fails after a SIGSTOP. Keeping the base of any index that advances has no bound.

**Test.** `catch_up_keeps_the_base_of_an_index_that_keeps_pace_afterwards` and `index_that_stalls_after_a_catch_up_loses_its_base` cover the rule. No test of the project runs 8,192 heights on a node.

**Cost.** A node can hold all blocks of its downtime until its index has read them.
