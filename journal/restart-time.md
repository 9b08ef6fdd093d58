# Where a restart's time goes

## Problem

When 3,024 of 10,080 validators restarted together (`cd89f561`, 5 s rounds), 99% voted after 54 s. The target is 30 s.

| Stage, from the start of the process | p50 (s) | p99 (s) |
| --- | --- | --- |
| The API responds | 10.1 | 23.5 |
| Synced | 18.1 | 52.5 |
| Voting | 20.1 | 54.5 |

## Profile

One of four loopback nodes was killed after 150 s at 3,000 tx/s, with 2 million accounts, 5 million items and 500 ms rounds (`c6037f75`, release build without LTO, real-time priority on a shared machine). In two restarts, recovery took 4.4 and 4.5 s, almost all of it CPU time on one thread. In the first, the node voted 0.4 s later.

The first guess was the restart fence, and it was wrong: the fence costs 2 s of the 54. The second was that hashing dominates the replay, so that Merkle roots could be computed only at its end. SHA-256 has 11% of the samples, and no other function has over 6%. Decoding items, interning their names and allocating take most of the identified rest.

## Changes

One validator started from a genesis of the reference state and replayed 353 blocks with 450,000 transactions. The three builds alternated on a shared machine with a load average of 50 to 70 on 32 cores, without LTO. Each row adds to the one above.

| Build | CPU time until the node has started, three runs (s) |
| --- | --- |
| `9d59d59c` | 5.22, 4.65, 5.28 |
| Leaves become packed rows without serde | 4.05, 3.89, 4.06 |
| The replay hashes accounts and items once in 500,000 transactions | 2.70, 2.90, 2.88 |

The ledger's example loaded its snapshot in 0.94 s instead of 2.53 s, in one simultaneous run. The second guess above was dismissed too early: a commit also copies nodes and encodes leaves, which the profile lists under other names.

The replay still checks each block's parent ID and receipt root. It computes a state root wherever something reads one: the key log, a migration, a certified state, the tip, or results that are about to be replaced. The cost is that a wrong state root is reported at a later height than the first wrong one.

## What is left

- A node replays up to 10 minutes of blocks, over three times as many as here. Only more frequent snapshots bound that, and those must be [incremental](large-state.md#incremental-snapshots).
- Thirteen nodes restarted on each busy host of 8 cores, which explains the first table's first row.

## The time until synced

The 29 s between the first two p99s were blamed on block downloads. The evidence points to the hosts' CPU instead.

- The median node needed about 14 blocks in 8 s, and the p99 about 20 in 29 s. Its time for a block was thus 2.4 times as long, and its recovery, which uses no network, 2.3 times. The 25 nodes that never synced equal the restarts of two hosts.
- When 604 of 2,016 validators restarted (`9d59d59c`, 500 ms rounds, 42 on each host of 8 cores), 58 logs show 0.10 to 0.60 s for each block, with a median of 0.26 s. The 14 that were read show an even pace, without the stalls of timeouts. That time correlates with the end of the node's recovery (r = 0.71).

The replica hands over one block at a time, so each waits for the scheduler at every change of thread, and for its own fsync. A lagging node also pulls lane batches that its peers have already dropped. Executing runs of fetched blocks is not built: the restart fence must inspect each block.
