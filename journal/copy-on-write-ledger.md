# A copy-on-write ledger

## Problem

The ledger was flat arrays behind one lock. A block of 150,000 transactions held that lock for 0.5 to 0.6 s, and a snapshot of a large state stopped blocks for 10 s. Executing on a full copy instead was tried on 1,000 processes: execution ended 1.6 s after the commit, and a node took 353 to 415 MiB.

Reads, snapshots and execution before finality all need an old state to stay readable. A block writes 15,000 scattered records, so coarse chunks would be copied almost whole.

## Layout

| Part | Choice | Rejected, by arithmetic |
|---|---|---|
| Tables | A persistent tree that holds both hashes and values, with the root of the binary tree | Chunked vectors beside a chunked copy of each level: a removed draw could not free its part of the tree. |
| Accounts | Balances in the leaves, keys in append-only chunks | Whole records: each write would copy five times the bytes. |
| Items | Varint rows of 6 to 9 bytes, with one bounded dictionary of names for all clones | The hashed encoding itself: 95 MB instead of about 40. |
| Removed records | An empty leaf at the same index. An empty subtree has a known hash and no memory. | A map keyed by ID: a second kind of proof for both SDKs. |
| Replay set | Immutable sorted runs for each expiry, in a sparse tree | One array for each expiry, as before: every block merged and hashed it again. |
| Rollback | One map of writes with an undo log | A map for each level: a read would search all of them. |

## Measurements

`crates/ledger/examples/measure`, median CPU time of a block. The machine was shared, with load averages of 34 to 326 on 32 cores, and equal runs differed by 30%. The builds of each group therefore ran at the same time as the release. Each row adds to the one above.

| Three live states at 15,000, two at 150,000 | 15,000 | 150,000 |
|---|---|---|
| The release, in place | 76 ms | 568 ms |
| Nodes of 4 children, one allocation for each leaf of items | 163 ms | 1,400 ms |
| Prefetch of 128 transactions' records | 153 ms | 1,100 ms |
| Interpolation search in the replay set | 179 ms | 1,200 ms |
| *The release, second group* | 69 ms | 576 ms |
| Nodes of 16 children, whose item leaves share one buffer | 124 ms | 857 ms |
| A Bloom filter for each run instead of interpolation | 103 ms | 625 ms |

| Two live states; two runs each | 15,000 | 150,000 |
|---|---|---|
| The release | 66, 69 ms | 513, 573 ms |
| The last row above, without the prefetch | 86, 122 ms | 618, 784 ms |
| The next block reuses replaced nodes | 78, 112 ms | 743, 778 ms |
| One lookup for each write, a faster hasher, no copy of a draw for each purchase | 85, 114 ms | 548, 632 ms |
| *The release, second group* | 84, 91 ms | 592, 638 ms |
| Hashes in batches of 16, level by level | 119, 128 ms | 817, 827 ms |
| The prefetch again, also of keys and of reusable nodes | 88, 90 ms | 578, 691 ms |
| Transparent huge pages, through `GLIBC_TUNABLES` (not kept) | 78, 80 ms | 482, 563 ms |

In the last run the result took 70 and 566 ms against the release's 72 and 568 ms. It held 196 MiB with two live states and 219 MiB with three, against 182 MiB. About 20 MiB of that is saved by the shorter default validity, not by the layout.

On a devnet of four nodes at 3,000 tx/s, the second table's changes took the executor from 101 to 84 ms for each block, in one run each. The node's other threads were 18% slower in the later run. Resident memory went from 273 to 289 MiB, with other changes in between.

## Wrong guesses

- **Small nodes.** Four children copy the fewest bytes, 17 MiB less with three states. But the allocator took 22% of the time and reference counts 12%, nearly all as cache misses.
- **The prefetch was useless.** It showed about 5%, and was removed. The workload generator read every item just before the block, which warmed the cache and put its own misses into the profile. With that fixed, and extended to the commit, the prefetch gave 28%.
- **Hashing dominated.** AVX-512 hashes an inner node in 39 ns instead of 96, and hashing fell from 29% to 15% of the samples. The block did not become measurably faster until the misses between the batches overlapped.
- **Reuse would be a clear gain.** It removed most of the allocator from the profile, but its effect on time is within the noise, and it costs 10 MiB. It was kept because reused nodes cause no page faults. With three live states nothing is free in time, and a block takes 107 ms.

Huge pages were not kept because they depend on the process's environment. Their effect on a node's memory was not measured.

## Snapshots

A peer could send 128 MiB of false ticket lists, which took 2.3 GiB before the root was compared. A commitment to chunks in the state would have cost hashing in every block. Writing each tree from its root down needs none: every frame is checked against a hash that is already trusted, for 32 bytes in each 256 leaves. Loading takes 2.3 to 3.1 s, against 1.2 to 2.4 s for the release in most runs.
