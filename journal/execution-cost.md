# The cost of executing a block

## Problem

At 30,000 tx/s with one core for each process, execution ended 0.9 s after the commit, the p99 was 8.63 s and a node took 837 MiB. The targets are 8 s and 700 MiB. At 3,000 tx/s the executor was a quarter of a validator's CPU time.

The profile of a devnet node was flat: no function had more than 8% of the executor. Timers around the steps of the ledger's `measure` example showed more. These are milliseconds on a shared machine.

| Step | 1,500 transactions | 15,000 | 150,000 |
| --- | --- | --- | --- |
| Transactions | 2.7 | 26 | 354 |
| Commit of accounts | 6.4 | 31 | 105 |
| Commit of items | 3.6 | 22 | 114 |
| Replay set: the new runs and the retirement | 0.3 | 2 | 22 |
| Draws, and the trees of receipts and retired IDs | 2.5 | 7 | 47 |

The replay set was suspected of hashing each changed bucket again. It has not done so since its [runs became immutable](copy-on-write-ledger.md), and it takes under 4%.

## Roofline

These figures are computed for 15,000 transactions on uniformly chosen records.

| Work | Amount | Time |
| --- | --- | --- |
| SHA-256, 16 messages at a time | 550,000 compressions of 15 ns | 8 ms |
| Copies of 15,000 nodes that are not in the cache | 30 MB read and 30 MB written | 5 to 10 ms |
| Other cache misses, if ten overlap | 300,000 of 150 ns | 5 ms |

So the limit of this design is about 20 ms.

## Changes

The median CPU time of a block in ms, as the median and range of three runs. All builds ran at the same time, at load averages of 45 to 60 on 32 cores. Each row adds to the one above. Most single steps are within that noise.

| Build | 1,500 | 15,000 | 150,000 |
| --- | --- | --- | --- |
| Before | 11.6 (9.9 to 13.1) | 68 (53 to 92) | 604 (507 to 632) |
| 1. Leaves edited in place, with prefetched copies | 8.6 (7.8 to 11.8) | 60 (50 to 61) | 347 (304 to 364) |
| 2. Maps that can be prefetched | 10.4 (9.0 to 12.7) | 59 (48 to 67) | 348 (330 to 353) |
| 3. Branches copied over their previous version | 8.2 (6.1 to 8.4) | 50 (49 to 65) | 352 (266 to 362) |
| Groups, key changes, collections and draw rules, unused | 9.0 (7.3 to 13.5) | 57 (53 to 69) | 307 (306 to 359) |
| 4. Fewer copies around the hashes; sellers prefetched | 8.0 (6.4 to 9.9) | 46 (46 to 50) | 299 (246 to 317) |

1. A change of one item decoded, encoded and packed all 16 of its leaf through serde, and locked the names for each. A plain item now has a header byte that gives its size. Only the changed row is replaced, and the others are encoded directly. The rows are also smaller: genesis takes 136 MiB instead of 146. A snapshot is encoded in 0.29 s instead of 0.57 s. A node and the destination of its copy are prefetched four nodes ahead.
2. Misses in the write sets and the pending IDs were 23% of the samples at 150,000. `hashbrown` does not expose the address of a probe, so `StackMap` is a small table of its own. Its rollback is a truncation. In another pair of runs, the transactions of a large block fell from 309 to 190 ms. The table above shows no gain, so it probably depends on how much of the shared cache other processes take.
3. Copying a node of level 2 changes 16 scattered reference counts, and so does freeing the original. With the allocator, that was a third of a small block. The previous version of the same node already has most of those children.
4. Collecting pairs through nested iterators cost as many samples as hashing them.

An idle machine, with three alternating runs each, compared the first row (`2e011a9`) with the fifth (`8cd5197`).

| Transactions | Before | Without change 4 |
| --- | --- | --- |
| 1,500 | 11.6, 11.9, 13.4 | 9.7, 9.8, 10.0 |
| 15,000 | 73, 74, 98 | 63, 65, 65 |
| 150,000 | 505, 521, 550 | 391, 397, 401 |

The example also computes each ID, which a node now takes from the verified batch.

The new operations were checked by running the builds before and after them on one core at the same time. A block of 15,000 plain transactions took 49.7, 50.2 and 52.5 ms before, and 50.7, 52.4 and 52.8 ms after.

## The node

- **Priority.** A candidate executed at the priority of clients and snapshots. A process cannot raise a priority again, so a final block kept waiting for that thread. It now has the normal priority.
- **One thread.** The main thread loaded the state, and a new thread executed each block. glibc returns a freed node to the arena that allocated it, where no later block could reuse it. The `ledger` thread now does both.
- **Late requests for receipts.** With large blocks only the tip's results stayed in memory. Each request for the parent's receipts decoded and hashed the whole block, although those are the newest provable ones until the tip has its certificate. Two blocks now stay, and one more is shared by its readers until the next block. The tree of retired IDs is built again on demand, which pays for most of that memory.
- **Receipt prefixes.** Sorted 32-bit prefixes take 17 to 20 bits each in the Elias-Fano code, with the same answers. That saves about 34 of 73 MiB after 128 blocks of 150,000 (computed).

The gains of these four were not measured separately.

Serving receipts has no large gap. On a node that served a fifth of 3,000 tx/s, gzip took 9% of the `clients` threads, JSON and hex 3%, and the search with its Merkle paths about 3%. The rest was spread over submissions, HTTP, the allocator and the kernel. Writing the block and its results took 6% of the two threads that handle a block.

On 200 processes of a real network at `65aa26d`, which has changes 1 to 3 and other work on the data path and the votes, two minutes of 30,000 tx/s gave a p99 of 7.38 s. Execution ended 0.62 s after the commit in the median.

## Memory

Sampled heap profiles of a devnet node that served no client, in MiB, at their highest total. The load generator could not sustain 30,000 tx/s on the shared machine, so that profile is from the eighth large block.

| Part | 3,000 tx/s, 4 minutes | 30,000 tx/s, 45 s | Later at 30,000 tx/s (computed) |
| --- | --- | --- | --- |
| Account keys (computed) | 62 | 62 | |
| Nodes of the tables, with the previous block's | 94 | 142 | |
| Replay set | 7 | 31 | 60 |
| Results, their trees and the write sets | 13 | 57 | |
| Receipt prefixes | 2 | 3 | 18 after 5 minutes, and at most 39 |
| Draws, ticket lists and names | 5 | 10 | |
| Batches, the lanes' IDs and verification | 8 | 54 | |
| The encoded block, while it is written | | 16 | |
| Sum | 191 | 375 | |
| Resident memory of a node beside it | 239 | 535 | |

The difference is about 25 MiB of the executable, and free chunks: 23 and 135 MiB.

The real network had 607 MiB after two minutes, and earlier runs grew by 110 MiB in the next three. That left no slack. glibc raises its `mmap` threshold to the largest freed buffer, so every arena kept those of a large block. The threshold is now fixed at 4 MiB.

| Threshold; the ledger's example at 150,000, one run | Peak | Between blocks | System time of 30 blocks |
| --- | --- | --- | --- |
| Dynamic | 380 | 380 | 0.8 s |
| **4 MiB** | 366 | 321 | 2.2 s |
| 2 MiB | 360 | 306 | 2.9 s |

The page faults cost about 50 ms for each such block. A block of 15,000 has no buffer that large.

## Snapshots

Three things let a snapshot delay a block on one core.

- Its thread had the priority of a candidate's execution, and so took half of the time that was left for that. It now gets 4% under contention.
- It read item names under a lock that every mint needed. The dictionary is now copy-on-write, in chunks of 16,384 names.
- It synced after each 16 MiB. On a disk of 125 MB/s, a vote's fsync could wait 134 ms for those (computed). It now syncs after each 2 MiB.

A script appended and synced 200 bytes every 10 ms beside a write of 1,000 MiB, twice for each interval. On the shared machine's fast disk, the mean was 2.7 and 3.0 ms with 16 MiB, 2.6 and 1.6 ms with 2 MiB, and 2.5 and 1.3 ms with no write. The maxima were worse with 2 MiB: 34 and 36 ms against 19 and 25 ms. So the smaller interval rests on the arithmetic for slow disks.

A single validator with ten times the reference state ran on one core of the shared machine, with a snapshot due every 30 s. Its 14 blocks of 5,000 transactions were executed 38 to 144 ms after the prepare vote, with a median of 64 ms. Two snapshots took over 30 s, since other processes also used that core. There was no run without snapshots, and no p99 was measured.

## Not kept

| Option | Gain | Reason |
| --- | --- | --- |
| jemalloc or mimalloc | 6% to 8% of a block, in one run | They took 28 and 16 MiB more. |
| Transparent huge pages, through `GLIBC_TUNABLES` | 13% to 28% at 1,500 and 15,000, and 8% at 150,000 | It depends on the environment, and each [trim](resident-memory.md) splits the pages. Collapsing them again would cost about half of the 0.003 core that they save (computed). |
| Applying a block's changes in place at the commit | The copies: a fifth of a block, and 30 to 80 MiB (computed) | Readers and blocks would wait for each other again. |
| Storing every hash of a node | A third of the inner hashes (computed) | 9 MiB, and larger copies |

## Wrong guesses

- Prefetching was expected to bring a block near the roofline. It is still two to three times that. The prefetch instructions themselves now have the samples, which suggests a limit of address translation and of one core's bandwidth.
- The first comparison on the shared machine showed 104 against 55 ms for change 1. The idle machine showed 74 against 65 ms for three changes and the new operations. One pair of runs on a shared machine proves nothing.
