# Resident memory

## Problem

The target is 300 MiB with the reference state at 3,000 tx/s. In the [run of 10,000](ten-thousand-validators.md), a node started at about 222 MiB, against 197 MiB with 160 validators. It had 266 MiB at height 31, 309 MiB at height 66, and 375 MiB at height 140, after restarts, a backlog and liars.

On a devnet of 6, a node went from 193 MiB to 274 MiB in 330 s, and to 306 MiB after a rush of 9,000 tx/s. `malloc_stats` then showed 248 MiB in use, and `malloc_trim` returned 40 MiB. Trimming alone would leave about 335 MiB in the reference run (extrapolated).

## Method

Each run is one devnet of 8 or 9 nodes with the reference state and without `--index`, whose nodes run different release builds or allocator settings. All therefore execute the same blocks. Nodes and load shared 8 cores of a busy 32-core AMD EPYC guest with glibc 2.36. Runs with 2 s rounds offer 7,500 tx/s, which gives the reference block of 15,000 transactions. Sizes are in MiB.

## Where it goes

`heaptrack` at `b0cc6c9` and height 103, 25 heights after a rush. That node had 309 MiB, of which the profiler took about 9.

| Part | At start | Growth | Source |
| --- | --- | --- | --- |
| Accounts | 76 | | Computed; 81 allocated |
| Items | 62 | 1 | Computed; 65 allocated. The growth is names and prices. |
| Merkle trees of both | 34 | | Computed; 48 allocated, of which the rest is never written |
| Executable and libraries | 16 | | `RssFile`; shared between processes |
| Replay set | | 29 | Profile; 23 without the rush (computed) |
| Receipt prefixes | | 6 | Profile; 7.3 for 128 reference blocks (computed) |
| Cached results and their trees | | 6 | Profile; 16 at the peak |
| Batches of two heights | | 4 | Profile; at least 9 at the peak |
| Draws and ticket lists | | 3 | Profile; draws are never removed |
| Pending transactions and HTTP | | 3 | Profile |
| **Free chunks in the allocator's arenas** | | **51** | `mallinfo2` on another node; 37 before the rush |

Half of the growth is free memory. Each thread has an arena, which stays as large as its largest burst because glibc releases only its end. After 60 s of 12,000 tx/s, the free chunks were 87 to 113 MiB.

One isolated node of a genesis with 10,000 validators and 200 groups shows what the validator count adds:

| Part | Size | Note |
| --- | --- | --- |
| Membership state and its key index | 10.3 | `Genesis` kept it. It was shared with the live state until a join, a rotation or a restart from a snapshot replaced that. |
| Cache of decoded vote keys, and the set's other fields | 3.6 | The cache repeated the next row. |
| Vote keys of a validator set | 1.8 | Up to three sets under churn |
| Address book | 1.3 | |
| The 198 links | 0.24 | Not connected. An idle connection adds [3.1 KiB](../docs/spec/transport.md). |

A member of a DKG also holds about 10 MiB of dealings (computed).

## Allocator options

One node for each row, with 2 s rounds. Run A has 103 heights and 16 s of 18,000 tx/s. Run B has 88 heights, 14 s of 24,000 tx/s, and packed items. Memory is the range of the last 30 s. A page fault costs about 4 µs here.

| Run | Option | Memory | Page faults | Assessment |
| --- | --- | --- | --- | --- |
| A | Default | 298 | 82,000 | |
| A | One arena | 280 | 73,000 | A client's thread at low priority could hold the lock that a vote needs (reasoning). |
| A | `mmap` from 128 KiB | 256 to 260 | 1,448,000 | 17% more CPU |
| A | `malloc_trim` every 2 s | 267 to 280 | 466,000 | Each block faults its working memory in again. |
| A | The same, with `mmap` and trim thresholds of 1 MiB | 256 to 272 | 868,000 | |
| A | jemalloc 5.3 | 278 to 287 | 431,000 | 29 more at start |
| A | jemalloc with one arena, 2 s of decay and a background thread | 266 to 277 | 465,000 | |
| A | mimalloc 2.0 | 299 to 303 | 981,000 | |
| B | Default | 290 | 78,000 | |
| B | **`malloc_trim` every 30 s** | 249 to 268 | 108,000 | Chosen |
| B | The same, with two arenas | 244 to 264 | 106,000 | |
| B | The same, with both thresholds at 4 MiB | 251 to 266 | 138,000 | |
| B | The same, with thresholds of 4 and 1 MiB | 237 to 257 | 588,000 | |
| B | The same, with both thresholds at 1 MiB | 239 to 258 | 684,000 | |
| B | Both thresholds at 1 MiB, without trimming | 264 to 267 | 453,000 | |

The call needs an `unsafe` block. It took 3 to 24 ms, and once 91 ms at the end of a rush on saturated cores. It locks one arena at a time, so a thread can wait for part of that.

Blocks of 150,000 transactions later made [fixed thresholds](execution-cost.md#memory) worth their page faults.

## Structure options

Only those in bold were built. The other gains are computed.

| Option | Gain | Assessment |
| --- | --- | --- |
| **Items in columns of the bit width that their values need** | 29, or 24 with 65,000 names | 7 or 8 bytes instead of 13. A column that overflows [rewrites its chunk](#widening-delayed-blocks) of 65,536 items. |
| Intern each pair of issuer and name | 19 at best | The reference state has millions of issuers. |
| Omit alternate levels of the Merkle trees | 11 | More hashes for each change and proof |
| Keep the replay set's full IDs on disk | 20 | Disk reads during execution |
| **Drop the genesis membership, and take vote keys from the previous set** | 8 at start with 10,000 validators | Measured on the isolated node: `RssAnon` fell from 24.9 to 17.1, which includes one trim. Up to 10 more once the live state has diverged (computed). |

## Results

5 s rounds at 3,000 tx/s for 730 s, with 12,000 tx/s for 60 s from height 69. Each column is two nodes, sampled every 5 s. The commits are `b0cc6c9` and `5a8754c`, which lacks the faster widening.

| Heights | Before | Packed items only | Trimming only | All changes |
| --- | --- | --- | --- | --- |
| 3 | 194 to 195 | 166 | 195 | 166 |
| 58 to 68 | 273 to 279 | 249 to 255 | 249 to 272 | 233 to 247 |
| Peak, in the rush | 373, 377 | 336, 341 | 354, 361 | 330, 366 |
| 96 to 119 | 368 to 370 | 327 to 332 | 292 to 322 | 262 to 291 |
| 138 to 148 | 373 to 374 | 313 to 321 | 289 to 322 | 254 to 290 |

Both nodes with all changes touched 300 at height 123, when the rush's IDs retired.

The final code against `af9a650`, with four nodes each, 2 s rounds, 151 heights, and 22,500 tx/s for 24 s:

| Measure | Before | After |
| --- | --- | --- |
| Memory at heights 58 to 68 | 273 to 281 | 244 to 250 |
| Peak | 346 to 361 | 318 to 337 |
| Memory at heights 138 to 151 | 339 to 361 | 257 to 290 |
| CPU time | 70.1 to 74.1 s | 70.5 to 72.1 s |
| Block timestamp to commit, mean | 55 ms | 55 ms |
| Commit to execution, mean | 126 to 130 ms | 130 to 131 ms |
| The same over the first 15 blocks, in which columns widen | 71 to 75 ms | 85 to 88 ms |

## Widening delayed blocks

At first a column that overflowed rewrote all 5 million rows, in 65 to 90 ms. Every node does that in the same block, and the bench's new names soon caused it. Each row below is one run of 1,000 processes on 25 machines of 8 cores, with the reference state and 3,000 tx/s, for 30 s or 65 s.

| Build | p99 | Execution, p50 / p99 ms | CPU | Memory |
| --- | --- | --- | --- | --- |
| `b0cc6c9` | 6.63 s | 1,187 / 1,689 | 0.067 | 227 |
| `819160c`: one table that widens bit by bit, and trimming | 7.21 s; 7.17 s | 1,349 / 2,531; 1,338 / 2,545 | 0.077; 0.076 | 193; 212 after 65 s |
| The same without trimming | 7.25 s; 7.21 s | 1,349 / 2,424; 1,328 / 2,392 | 0.077; 0.075 | 198 |
| **Chunks of 65,536 rows, steps of two bits, and trimming at a random phase** | 6.62 s | 1,163 / 1,689 | 0.067 | 192 |

A new name now widens only the last chunk. The separate gains of the chunks and of the steps are not known, but steps alone would only halve the number of slow blocks.

The slow blocks of the 65 s run were 30 s apart, so trimming was blamed first, and an interval of 5 minutes was built. The runs without trimming disproved that. Only the random phase was kept, as a precaution.

## What is left

- **A rush exceeds the target while it lasts.** Each of 8 nodes admits an eighth of all transactions, so its share of a backlog is far larger than among 10,000.
- **Nothing was measured with 10,000 running validators.** Adding the isolated node's 18 MiB and some churn to these results gives 260 to 275 MiB when healthy, and 280 to 320 MiB after a backlog (extrapolated).
- After a rush, memory climbs by 30 MiB between two trims, probably because new blocks use different free chunks. A shorter interval would lower that at the cost of more faults.

## Wrong guesses

- Buffers of links were expected to keep their peak capacity. They belong to threads or are freed when empty; `poll_io` held 0.09 MiB with 8 peers.
- Another allocator was expected to solve it. With their defaults, jemalloc gained less than trimming and mimalloc nothing, at 5 and 12 times the page faults.
- The ledger's example showed packed items to cost 1% of a block. On a devnet they cost 8%, since the benchmark's new names widened a column bit by bit. Steps of two bits and precomputed masks cut that to about 2%.
- Reading each column with its own 64-bit load was expected to be faster. It took 12 ns for a row, against 8 ns with one 128-bit load.
