# The index at 30,000 transactions a second

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

Figures are single runs of the example `measure_index`, with 20 million accounts and 20 million items: one process without a network, on a shared 32-core machine at a load average of up to 115. Blocks have 15,000 transactions of uniform accounts, and arrive as fast as the index takes them.

## Problem

The history fell below 30,000 tx/s before 15 million transactions. fjall 3.1's first worker requeues each compaction request while another worker compacts. That is a busy loop, which I found by reading its source. One thread did all merges, with a first level of 256 MiB, flushes of a few MiB, and a ratio of 10.

The journal takes 296 bytes for each transaction. With one flush, the floor is an estimated 500 bytes.

## Options

| Option | Result |
| --- | --- |
| More workers of fjall | By reasoning, the loop returns whenever all are busy. |
| A tiered strategy | Not built. The trait's argument types are private. Whole-level merges could emulate it, but need twice the disk. |
| One worker that flushes, and two threads of our own that merge | Chosen, with memtables of 32 MiB, ratios from 4, blocks of 8 KiB, and filters only on flushed tables. I did not measure these separately. |

fjall stores a keyspace's settings at its creation. An older history therefore stays as it is, and a new partition follows it.

| Version | Transactions | tx/s | Bytes written for each | Flush and merge, µs for each |
| --- | --- | --- | --- | --- |
| Before | 0 to 10.5 million | 35,000 | 2,090 | 50 |
| Before | 10.5 to 15 million | 25,000 | 2,800 | 76 |
| After | 0 to 10.5 million | 58,000 | 1,400 | 17 |
| After | 10.5 to 21 million | 66,000 | 1,680 | 21 |
| After | 63 to 73.5 million | 41,000 | 2,100 | 32 |
| After | 73.5 to 84 million | 29,500 | 2,380 | 38 |
| After | 84 to 94.5 million | 31,000 | 2,750 | 47 |

The two index threads add 15 µs each, so 30,000 tx/s take two cores. The writes are still five times the floor, and grow. I ended the run at 16 GB of disk. Tuning leaves no margin at 100 million transactions; the next step is to keep the transactions themselves out of the merged tree, and to merge in tiers.

## Owners

Chunks of varints replace the B-tree of owners and items. With 200 million items, of which 2% are listed, the ledger alone takes 2,682 MiB.

| | First build | Resident | Peak | An account's items, p99 |
| --- | --- | --- | --- | --- |
| B-tree | 73 s | 6,962 MiB | 9,197 MiB | 86 µs |
| Chunks | 84 s | 6,089 MiB | 6,225 MiB | 224 µs |

I had expected a faster build, and less memory. Unchanged queries were also up to twice as slow in the second run. The build decodes every item, and the allocator presumably keeps its buckets; I profiled neither.

A later profile showed that encoding and decoding each item dominated. The build now reads the packed rows. In single runs of a node with 200 million items, it took 25 s instead of 60 s, with the same peak of 6.4 GiB. After 3 million transactions the example had 7,576 MiB, and every list had a p99 under 0.6 ms.

## Crashes

One of two indexed nodes was killed 14 times in 200 s, at 1,500 tx/s and with a flush every three heights. It never rebuilt its history. Of 930 lists, one differed from the other node's while prizes were still being paid. That list's 24,482 entries were equal when they were read again.
