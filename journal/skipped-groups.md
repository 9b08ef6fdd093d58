# A burst of atomic groups executed at 26 a second

A model testing the ledger found it. It sent 30,000 groups of 16 transfers to one node. The first block held all of them, and executed the 10,923 of its budget. Later blocks executed about 132 each, and 56% expired without any 429.

## Cause

The entry node took the resend of a skipped group for a retry after a timeout. Retries have a budget that refills at 4 KiB a second, and that an entry credits only once. By reading, the producer also ignored the resend as a repeat for up to three heights.

## Fix

When the batch that held a group becomes final without its receipt, the producer removes its record, and the entry node routes it as a new entry after one network delay. The delay lets the producers execute that block first.
The group also returns to the backlog, so it counts toward the limit that causes 429 once the lanes are full. Only groups get this, since any other no-op would be one again.

The tester also suggested counting operations in the lanes' windows and in admission. That was not built: a node holds at most 65,536 transactions, which is six blocks of such groups, and a weight in the producer alone would make full lanes look idle to the entry nodes, which would then widen their retries.

## Cost

A skipped group travels through a lane once for each block that skips it. Each block costs one pass over the held and the queued entries. A sustained overload of groups through many entry nodes was not run.

## Evidence

With the tester's script, three consecutive blocks executed 10,923, 10,923 and 8,154 groups, and none expired (one run). `executes_a_burst_of_groups_at_the_rate_of_the_block_budget` executes 2,768 of 8,000 without the fix.
