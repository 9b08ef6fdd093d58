# Marketplace index

## Problem

The ledger is a set of dense tables, so "the items of account 7" is a scan of 5 million records, and past
transactions are only in block logs. Pages must cost in proportion to their size, memory must stay bounded at
3,000 transactions a second, and neither votes nor execution may wait for an index.

All figures are from single runs on a shared 32-core AMD EPYC guest.

## How the index follows the chain

This comparison is reasoning. Only the last option was built. [Statements](statements.md) later led to the third.

| Option | Drawback |
| --- | --- |
| Update it in the executor, under the write lock | Delays every block |
| The executor queues the changed records, and the index stores copies | A full queue blocks or drops. After a crash the index is behind a ledger that cannot go back. |
| The index executes blocks on its own ledger | 200 MiB, twice the execution, and a second set of snapshots |
| Keep copies of items and draws, derived from operations and receipts | Repeats the ledger's rules, and writes 7 million records before the first answer |
| IDs in memory, records from the live ledger; history on disk, from the logs | A list is unavailable between a block and its indexing, and requests wait |

The record index has no stored form, so it has no recovery. It rereads each ID that a block touched. That is
idempotent, so the first scan needs no snapshot and locks the ledger for 256 records at a time.

A block and its receipts name everything in the history except the seller in `BuyItem`. Adding sellers to
the results log would charge validators without an index. The history instead stores who last listed each item,
seeded from the ledger at which it starts. That ledger is loaded once, and raised the peak memory from 325 to
463 MiB.

After a gap the old history is discarded. One `first_height` is a promise that a client can use; a set of ranges
is not.

## The store

A scratch program wrote the history's keys for 120 blocks of 15,000 transactions over 2 million accounts, with
one batch for each block and an fsync every 16. It then read 1,000 pages of 50 events. The load average was 14
at the start of the first two runs.

| Store | Commit in the last 30 blocks, median / max | Page, p50 / p99 | Written | On disk | Peak memory |
| --- | --- | --- | --- | --- | --- |
| redb 5.0.1 (B-tree), 96 MiB cache | 632 / 1,483 ms | 0.35 / 0.73 ms | 16.9 GB | 813 MiB | 122 MiB |
| fjall 3.1.14 (LSM), 32 MiB cache | 79 / 319 ms | 7.6 / 12.1 ms | 1.3 GB | 257 MiB | 189 MiB |
| fjall, partitioned index, no filters | 110 / 242 ms | 0.71 / 5.0 ms | 1.3 GB | 248 MiB | 121 MiB |
| fjall, partitioned index and filters | 84 / 201 ms | 0.65 / 6.6 ms | 1.2 GB | 263 MiB | 105 MiB |
| The same, 720 blocks without a pause, load 77; last 180 | 91 / 6,999 ms | 1.3 / 11.5 ms | 8.6 GB | 1,306 MiB | 128 MiB |

Each block adds about 40,000 keys at random positions. A copy-on-write B-tree rewrites a page for most of them.

The first version used fjall's defaults, which were ten times slower to read. The likely cause, not
confirmed, is that a whole filter block is too large to stay in the cache.

One bit was then flipped in each of 60 copies of an 8-block store, outside fjall's journal, and each copy was
read in full:

| Store | Unchanged data | Error | Panic | Wrong data |
| --- | --- | --- | --- | --- |
| redb | 42 | 0 | 4 | 14 |
| fjall | 6 | 54 | 0 | 0 |

**Decision:** fjall with partitioned blocks. redb reads faster, but writes 14 times as much and returned damaged
data.

## A wrong guess about checksums

That experiment chose offsets uniformly, and so missed the small files. Flipping bits in every file found that
fjall does not verify its manifests, and panics on some of their fields. A release build aborts on a panic, so one
bit of derived data would have stopped a validator at every start. `history/manifest.rs` now compares the
checksum that fjall writes.

Over 1,000 further flips in journals and tables gave no panic and no wrong answer. One of them missed a 10 s
timeout at a load average near 50, without a deadlock. About 1,400 repetitions of the neighboring flips did not
reproduce that, and its cause is unknown.

## On a devnet

Four nodes, 2 million accounts, 5 million items, 5 s rounds, and `dervanta bench --rate 3000 --duration 600s`,
on a release build of 17bfe79 at a load average of 31 to 84.

| Measure | Node 1, with the index | Node 2, without |
| --- | --- | --- |
| Resident memory, idle / after 10 minutes | 326 / 500 MiB | 193 / 286 MiB |
| Bytes written, sockets included | 2.9 GB | 1.5 GB |

Node 0 also served the queries. Its executor used 9.8 s of CPU, and node 2's used 10.0 s. Its record index used
19 ms for each block, its history 180 ms, and compaction 290 ms: 0.1 cores in all. The index took 190 MiB of disk.

| Page, over HTTP, in the last 5 minutes | p50 | p99 | Max |
| --- | --- | --- | --- |
| One account without the index, for comparison | 0.28 ms | 5.3 ms | 86 ms |
| 50 listings | 0.49 ms | 6.5 ms | 308 ms |
| 50 settled draws | 0.73 ms | 7.6 ms | 432 ms |
| 200 history entries | 2.7 ms | 11 ms | 170 ms |
| A transaction | 1.2 ms | 11 ms | 155 ms |
| A sender's history, 27 entries on average | 1.3 ms | 107 ms | 686 ms |

The last row is the probe's first request that needs the newest block, so its tail is presumably the wait for
that block's commit.

After a kill, the history opened in 0.14 s and the record index was built in 1.0 s, both in the background.
After a deletion, the 124 blocks were indexed again in 19 s.

In a second run, with 20,000 accounts and 1 s rounds at 3,000 transactions a second, node 1 was killed 44 times at
random moments. Its history was never discarded, took at most 1.8 s to open, and 350,389 listed entries equaled
those of node 0.
