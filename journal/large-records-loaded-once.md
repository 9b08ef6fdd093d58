# Each waiter decoded a large record again

## How it showed

Three models met one cause. After a rush of 40 s, nodes stayed at 3 GiB and 370 threads. Eight concurrent readers made a draw of 10 million purchases unreadable. Fifteen reads a second did the same to a block that settled 128,000 draws.

## Cause

A request checked the cache before it waited for the decode lock, so each waiter decoded the record again. The cache had one entry and belonged to the request's tip, which the next block replaced. A waiter blocked its thread, which the API took for a stalled disk, and so it admitted up to 512 of them. Each retained its tip, even after its client had left. Each proof of a draw or of tickets also rebuilt its whole tree.

## Fix

A disk read that meets results above 1 MiB fails with `RequiresLargeRecords`. The API repeats it in a pool of one thread, for which addresses take turns and wait without a thread. A request whose client leaves drops out of that queue. The first read fills a cache of 256 MiB that outlives blocks, and the others find the record there. Results from history stores use the same cache. The trees of a block's draws and of large ticket lists are built once. Whatever is unused for 30 s is freed with the next block.

A resubmission still reads the results, in the same queue. Answering `pending` without them would be wrong for a transaction that has applied, and after `unknown` clients submit to further nodes.

## Tests

`large_results_are_loaded_in_a_queue_of_their_own_and_outlive_blocks`, and the tests in `record_cache.rs`.

Four validators on 12 idle cores got 60,000 tx/s for 40 s, three times with each commit. About 70 s after the rush, `ff5317c1` had 362 to 372 threads and 1,580 to 2,684 MiB in each node, and `2b43edb4` had 30 to 44 and 385 to 551 MiB. The latter also has other changes to the lanes. Those runs were stopped before the load's report, so they have no latencies.

On a busy machine, with a development build, 16 concurrent readers verified a draw of 7.5 million purchases in 37 s. Beside 400 connections that asked for six large blocks, another address waited 0.27 s for an old receipt, where it had waited 9.7 s. 150 readers of 10 million purchases were not run.

## Cost and limits

A node can hold 456 MiB more while clients read large records. If they ask for more than the cache holds, each request loads its records again, one at a time. One request for receipts can then take a turn of up to 64 loads.
