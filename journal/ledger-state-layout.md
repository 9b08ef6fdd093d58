# State layout

This is the layout of protocol version 1. [Copy-on-write trees](copy-on-write-ledger.md) replaced it.

## Problem

A validator has about 300 MiB for 2 million accounts, 5 million items and 900,000 replay IDs. It must
commit to them after every block of 15,000 transactions, in about 60 ms, and prove any record.

## Options

Only the options in bold were built. Sizes in this section are arithmetic, and assessments are reasoning.

| Part | Option | Size | Assessment |
|---|---|---|---|
| Commitment | Trie keyed by hash | 448 MB or more | Two hashes for each record. Dense IDs need no key hashing. |
| | Dense tree, 1 record in a leaf | 448 MB | Smallest proofs. |
| | **Dense tree, 8 accounts or 16 items in a leaf** | 36 MB | A change hashes its whole leaf again. |
| Items | `Vec<Item>` | 280 MB | 56 bytes each, mostly an empty `String` and padding. |
| | 12 bytes, and a map of prices | 60 MB and up | Size depends on how many items users list. |
| | 16 bytes | 80 MB | The two flags must take bits from an ID or the price, which changes the rules. |
| | 17 packed bytes, names in one append-only string | 85 MB | The first choice, measured with empty names. A name costs its bytes plus 16, so a node with 5 million named items started at 336 MiB. |
| | **13 packed bytes, interned names, and a map of prices** | 65 MB and up | Items that share a name pay for it once; a listing costs about 20 bytes. The 13 bytes later became [7 or 8](resident-memory.md). |
| Replay set | Hash table | 69 MB | 2^21 slots of 33 bytes, and no order for commitment or retirement. |
| | XOR or sum of IDs as the commitment | | Incremental, but a peer can solve for another set with the same value, and so forge a snapshot. |
| | Hash chain in order of inclusion | 29 MB and an index | Cheapest update, but lookup needs a second structure. |
| | **One sorted array and hash for each expiry** | 29 MB | A block merges and hashes each bucket that it changes, at most 61. |
| Draws | Scan for due draws in each block | | Cost grows with the number of draws. |
| | **Queues by close time and for settlement; chained hash of the ticket list** | | A purchase costs one hash, whatever the list's length. |

The tables grow by 1/16 instead of doubling. The levels of `MerkleTree` still double. The spare capacity
is never written, so it is not resident: at genesis the data segment is 214 MiB and the resident set 195 MiB.

## Measurements

`crates/ledger/examples/measure`, one thread of a 32-CPU AMD EPYC with SHA extensions. The machine was shared, with a
load average between 15 and 21, and equal runs differed by up to 30%.

| Case | Block median | Resident after 121 blocks | Snapshot, load time |
|---|---|---|---|
| All expiries at distance 60 | 70, 77, 83 and 91 ms in four runs | 232 MiB | 150 MB, 1.2 s |
| Expiries uniform over the window | 112 ms | 222 MiB | 135 MB, 0.83 s |
| 200,000 more open draws | 66 and 85 ms | 334 MiB | 164 MB, 1.5 s |

- The 60 ms target is missed by 10 to 30 ms on this machine.
- Open draws do not slow a block, but each takes about 540 bytes, in a process that also held their
  transactions.
- Spread expiries add about 20 ms, since every block then changes all 61 buckets.
- The fastest block sampled with timers inserted: settlement and transactions 17 ms, replay set
  under 1 ms, receipt and retired trees 6 ms, account tree 28 ms, item tree 11 ms. Uniformly chosen accounts
  are the worst case for the trees.
- In a profile of the whole example, SHA-256 compression takes 28% and `memmove` 11%.
- Encoding with `postcard::to_extend` instead of `to_io`, into a buffer that starts at 128 bytes, gave 62 and
  65 ms against 77 and 83 ms in simultaneous runs.

## Execution on shared machines

With 40 processes on 8 cores, commit to execution took 350 to 380 ms, because all execute the same block at once. A profile gave 87 ms of CPU for each block and process: 24 ms in the kernel, mostly for fresh pages of the heap and of the logs, 15 ms of SHA-256, 12 ms of `memmove` and `memcmp`, and no other item above 6 ms.

Each row adds to the one above. The four builds of `measure` ran at the same time, once, with named items.

| Change | Block median |
| --- | --- |
| Before | 85 ms |
| Append short byte runs with a loop, and compare replay IDs as integers | 77 ms |
| Read 64 pairs of children before hashing any, to overlap cache misses (not kept) | 76 ms |
| Encode a leaf's records without copying them | 58 ms |

The gain on real processes was smaller. These are single runs of 80 processes on two 8-core machines, at 3,000 tx/s for 45 s.

| Variant | Commit to execution, median | p99 of a receipt |
| --- | --- | --- |
| Before | 377 ms | 6,304 ms |
| After | 348 ms | 6,309 ms |
| After, and `malloc` never returns memory | 339 ms | 6,290 ms |
| After, with transparent huge pages | 386 ms | 6,405 ms |

The wrong guess was that cache and TLB misses dominate: neither gathering nor huge pages gained anything. The disk is not the cause either, since 40 concurrent writes of 1 MiB with `fdatasync` took 38 ms in all. Letting non-members of the group execute later would hide about 150 ms on shared machines (reasoning). It was not built, because a validator with a machine of its own gains nothing from it.
