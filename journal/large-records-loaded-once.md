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

## Cost and limits

A node can hold 456 MiB more while clients read large records. If they ask for more than the cache holds, each request loads its records again, one at a time. One request for receipts can then take a turn of up to 64 loads.
