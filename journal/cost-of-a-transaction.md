# The cost of a transaction

## Problem

With five validators on each core, a transaction cost each validator [20 µs](where-the-time-goes-at-ff5317c1.md) at `ff5317c1`, against a limit of about 8. The target was 10, with a median of at most 300 MiB. **It is missed.**

## Method

All figures are from one Xeon guest with AVX-512 IFMA (family 6, model 207), on four reserved virtual cores, with the release profile. Other jobs kept the remaining 28 at load averages of 40 to 130. The same executable thus varied by up to 40% between runs, so only builds that ran side by side are compared.

- **Nodes:** a new devnet of 15 with the reference state and 500 ms rounds, five on each of three cores. `bench --new-players` on the fourth core offers 3,000 tx/s to three of them. The other twelve take the builds in turn, and their threads' CPU time over 20 s is divided by the transactions. That includes each height's fixed cost. Up to eight of them are producers, so the verification figure is that of the cheapest node of a build.
- **Ledger:** the example `measure` with 120 blocks of 1,500. One process of each build runs on each of the four cores at once.
- **Signatures:** 3,000 with distinct keys, in batches of one length, as in the example `measure_costs`. A cell is the median of three or five passes.

## Where it goes

At `ff5317c1` the verification thread took 8.5 to 11.8 µs, and the ledger's 6.5 to 9.2. The executor took 0.4 to 0.6, and the safety log 0.2. The ledger's profile is flat. These parts of it overlap:

| Part of the ledger's thread | Share |
| --- | --- |
| Committing the tables | 47% |
| Of that, copying nodes | 21% |
| SHA-256 | 15% |
| Executing transactions | 24% |
| The allocator | 13% |
| Ticket lists | 6% |
| Decoding | 3% |
| The check for sparse nodes | 0.4% |

## Signatures

The library fills eight sets of buckets, one for each vector lane, and must sum all of them however few signatures there are. Commit `712255c1` has an alternative, the crate `dervanta-edwards`, in which each lane takes another window of the same scalar. It needs no `unsafe`, also runs with AVX2, and passed the differential tests of ZIP-215 and a comparison of its limbs with big integers.

| µs for each, three runs | 60 | 150 | 500 | 1,500 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| **commonware, IFMA** | 12.6, 11.7, 11.2 | 10.8, 10.9, 13.3 | 9.6, 9.0, 11.1 | 7.5, 8.0, 10.3 | 6.9, 7.6, 7.2 |
| The alternative, IFMA | 10.1, 6.9, 6.7 | 7.2, 5.7, 5.9 | 4.8, 4.3, 4.5 | 4.2, 4.4, 3.6 | 4.0, 5.2, 3.5 |
| **zebra** | 30.1, 34.9, 28.1 | 28.9, 31.9, 25.2 | 26.5, 26.1, 21.8 | 27.2, 22.5, 24.6 | 22.8, 24.7, 24.3 |
| The alternative, AVX2 | 32.0, 28.5, 22.9 | 22.3, 21.3, 16.0 | 16.6, 16.6, 16.6 | 14.9, 11.8, 12.0 | 13.2, 11.5, 10.9 |

zebra used dalek's IFMA backend here, so it is slower still on a processor that needs it. In one run of nodes, the alternative with the first three changes below took the verification thread from 8.5 to 5.2 µs.

**It was removed in `42c02c74`,** because the validity of a signature must rest on maintained libraries. It remains the largest known gain, and the same idea would suit the library. Both libraries already merge the terms of a repeated key, and zebra already selects dalek's vector backends, so nothing changed without IFMA.

## Changes

| Change | Commit | Before | After | Method |
| --- | --- | --- | --- | --- |
| A cache of valid signatures, of 2 MiB | `8b26533a`, `42c02c74` | 6.9, 7.6, 7.2 µs | 5.1, 4.6, 4.0 µs | Batches of 3,000, a third of them known |
| The same, without any copy | | 6.9, 7.6, 7.2 µs | 8.0, 7.3, 5.9 µs | It costs about 0.25 µs, by a profile of nodes. |
| Senders' keys are prefetched | `cbdf752b` | 2.2% of the thread | 1.0% | Samples in `resolve_keys`, one profile each |
| Byte arrays pass through serde in words | `e6c51912` | 99, 90, 91 ns | 2 ns | Decoding 64 bytes in a loop, against serde's own arrays. Nodes showed no gain beyond the noise. |
| The pool of tree nodes keeps a second generation | `9741bf12` | 13.7, 13.8, 12.4 ms | 9.4, 9.9, 8.6 ms | Ledger, three live states; with the next row |
| Key chunks are shared in groups, and a block keeps its replay buckets at hand | `1d76bf9d`, `f9e49c2c` | 9.7, 9.7, 9.1 ms | 9.4, 9.4, 8.9 ms | Ledger, two live states; not separated |
| Fewer allocations in an update of a tree | `1fbf4eb9` | 9.4, 9.4, 8.9 ms | 9.3, 9.3, 8.8 ms | The same. That is within the noise. |
| Free pages are released after 32 MiB of growth or five minutes, instead of every 30 s | `cae0567b` | | | Not measured. [Releases](resident-memory.md) caused about a quarter of the page faults. |
| In a set of over 100, a proposal expedites only the batches that it names, and an entry node defers for `3 D / 4` | `b1891bbf` | | | Not measured in CPU time, since such a set does not fit four cores. In the lanes' test network, an entry node now verifies at most 8 times in 3 s, and a prompt node over three times as often. |

A fingerprint in the cache is a hash of the key, the whole signature and the message, so a forged copy of a verified entry is verified like any other. A failed set is verified again batch by batch, as before, and a failure records nothing.

A third state is alive whenever a block executes before its grandparent's state has been freed: after a late state certificate, or while the thread that frees states waits for a core. The pool then had no free node at all.

The deferral is subtracted from the entry's latency, so that timeouts do not grow, and it does not extend the coverage by a block. An invalid batch can hide an entry for up to `3 D / 4` longer, which is still below the entry's timeout. Small sets keep the prompt rule: each of their nodes holds a large part of the entries.

## Result

Commit `b43950f4` has the first five rows. Among 960 validators on a cluster, one run of it gave **14.2 µs** for a transaction. That run had other changes too and was on other hosts than the 20 µs, so it does not show what these rows gained.

On the devnet of 15 they gained almost nothing. It has too few validators for the new schedule, and its load causes hardly any copies or late states.

| µs, three runs side by side | `ff5317c1` | `b43950f4` |
| --- | --- | --- |
| Verification | 10.6, 10.9, 10.4 | 12.0, 11.0, 11.2 |
| Ledger | 8.3, 8.0, 7.4 | 8.0, 7.9, 7.3 |
| Executor | 0.52, 0.51, 0.47 | 0.48, 0.49, 0.43 |
| Memory in MiB | 194, 195, 194 | 197, 197, 197 |

Verification was slower in all three runs. The cache has 2.3% of that thread's samples, and the cause of the rest is unknown. It thus pays from a few percent of copies, and overloaded networks had 30 to 60% at `ff5317c1`.

[Later runs](where-the-time-goes-after-the-speed-work.md) compare all changes together with `ff5317c1`, and show no gain for a transaction. In the lanes' test network, 104 validators of which 30% are silent have a p99 of 1.31 s (simulated).

## Not kept

Allocators were preloaded into the same executable, in one run of nodes each.

| Option | Ledger's thread | Memory, from 194 MiB | Page faults |
| --- | --- | --- | --- |
| mimalloc 2.0 | 9% less | 233 | Three times as many |
| mimalloc 3.7 without huge pages | 10% less | 235 | 15 to 40% more |
| mimalloc 3.7 with huge pages | 14 to 18% less | 263 to 269 | A third or less |
| glibc with `hugetlb=1` | Unchanged | 196 | Unchanged |
| The same with a larger thread cache and padding | 4% less | 226 | Unchanged |

A validator among 10,000 already has 250 MiB. About 16 MiB of mimalloc's excess came from key chunks that just exceeded a size class (computed), which they no longer do.

| Option | Result |
| --- | --- |
| Prefetching tree nodes into the second cache level | 9.7 to 10.1 ms, like the first level |
| An own SHA-256 kernel | Not built. The library's spends 68% of its samples in the rounds themselves. |
| Storing a changed leaf as a patch on its node | Not built. It would save about 0.5 µs (estimated), but applying a patch writes memory that readers share. |
| Caching decompressed keys | Not built. It takes 64 MiB, and a new player's key is never there. |
| Changes to the pending set, the coverage and the logs | Not built. None had over 0.2 µs. |

## What stands in the way

The library's signature costs 5.2 µs here in its best run, with a set of 3,000. The ledger needs about 6 µs for blocks of 1,500, since each changed account copies 1.7 kB and takes about 25 SHA-256 compressions (computed). Their sum exceeds the target before any message or write. Reaching it takes the faster batch equation, and either a ledger that changes its nodes in place or a new hash format.

## Wrong guesses

- The first profile showed 24 µs for a signature. Its build had `lto = "off"`, which also disables inlining between the code generation units of one crate, and the library's vector code depends on that.
- Sparse tree nodes, decoding and the second write of a body were suspected. Together they take under 1 µs.
- Sharing the list of key chunks as a whole (`a834ddb1`) gained nothing, because nearly every block creates an account and copied it again.
