# What a validator spends on messages and wake-ups

## Problem

Among 10,000 validators at `ff5317c1`, the `peers` thread took 24 ms of each second at a light load. About 95 messages arrived in a height, 46 of them small lane batches. A validator had 425 time slices a second, and 87 of those belonged to `ledger` and `admission`, which had a few tasks in a height.

The thread's profile is flat. Among 20 emulated nodes, the kernel had 19%, the lanes 14%, libc 12%, the batches' signatures 10% and tokio 9%. With five validators on a core every wake-up starts with cold caches, and costs about 70 µs with its messages. So only fewer messages save much.

**The aim was under half of that time, and it is missed.** The changes save 17% of `peers` in the runs below.

## Method

`testnet emulate` ran 24 nodes on 4 cores of a busy Xeon with AVX-512 IFMA, with groups of 8, rounds of 500 ms and 400 tx/s. The build was `5f21cd9e` with these changes, without LTO. It had three private patches: every set counted as large, no node preferred its region's lane, so that all eight had entries, and each change had a switch. All nodes moved to the next setting every 5 s, five times around. Cells are the median node.

Each of these nodes also aggregates votes and takes clients' transactions. It receives about 200 messages a second, of which 41 are batches, so a plain validator of a large set should gain a larger part.

| Setting | `peers`, ms a second | Its time slices a second |
| --- | --- | --- |
| None of the changes in this table, and pings as before | 22.6; 22.9; 22.5; 22.7; 23.0 | 315; 333; 309; 304; 302 |
| **All that were kept** | **19.1; 19.4; 17.1; 19.0; 19.5** | 294; 293; 275; 270; 262 |
| Without fewer batches | 20.8; 22.8; 21.2; 22.8; 21.1 | 291; 322; 317; 286; 276 |
| Without the skipped rules | 19.1; 19.0; 18.9; 20.0; 19.4 | 275; 287; 288; 266; 270 |
| Without the combined wake-ups | 19.2; 18.9; 18.8; 19.5; 19.8 | 328; 284; 289; 300; 290 |
| Also fewer statuses, not kept | 17.7; 18.0; 17.9; 19.2; 18.9 | 277; 271; 267; 294; 262 |
| Also tables of the producers' keys, not kept | 20.3; 20.1; 20.3; 20.1; 21.2 | 322; 282; 281; 298; 266 |

Four earlier series left the regional preference on. Most lanes were then empty, or the network changed between two states whose costs differ by half. All changes together saved 0 to 14% there, and no single one stood out from the noise.

## Changes

| Change | Gain by itself |
| --- | --- |
| In a set of over 100, a producer collects entries for up to `0.6 D`, except from `0.6 D` to `0.2 D` before the expected proposal. | 2.9 ms a second. Among 960 real validators at 3,000 tx/s, a height of about 550 ms then had 20 batches. |
| A poll of the data path skips unchanged terms, and a node without entries checks the mempool's rules every `D / 5`. | 0.5 ms, which is within the noise. Few of the emulated nodes had no entries. |
| One wake-up of `peers` serves all recipients of a message, and one of the replica all batches of a verification. | No measurable CPU time. `peers` has 19 slices fewer, and the replica 20. |
| The pings of all links leave at 16 shared times in their interval. | Not measured, since it needs hundreds of idle links. |
| The ledger's thread and the one that frees states are no workers of rayon, which yield 32 times after each task. | 5, 5 and 6 slices instead of 58, 51 and 51; and 4, 5 and 5 instead of 111, 99 and 90. The second took 0.2 ms instead of 0.4, and the ledger the same time. |
| A runtime with one worker uses tokio's scheduler for one thread. | None: 20.8, 21.0 and 18.4 ms against 22.1, 17.9 and 20.0. |

The last two rows are three pairs of separate runs, with both switched together.

### When to publish

A model with heights of 720 ± 45 ms, and 70 to 230 ms from a producer to the proposer, chose the rule.

| Interval between batches | Batches in a lane's height | Added p50 / p99, ms |
| --- | --- | --- |
| 125 ms | 5.8 | |
| 250 ms | 2.9 | 63 / 86 |
| 250 ms, but 125 from 300 to 100 ms before the proposal | 3.7 | 8 / 10 |
| 300 ms, but 125 from 300 to 120 ms before it | 3.1 | 12 / 13 |

In the lanes' simulated network, 104 nodes finalize 551 batches where 100 nodes finalize 902. The mean latency rises by 18 ms, and the p99 is unchanged. With 5 s rounds the counts are 415 and 459, and the mean rises by 28 ms. `tests/data_path/large_sets.rs` has those runs.

Eight nodes of `ff5317c1` ran beside eight with these rules for 30 s at 1,500 tx/s, and every transaction got a receipt.

## Cost

An entry reaches a batch up to 175 ms later, so with short rounds its entry node waits 150 ms longer before a retry. A validator without entries can notice silent lanes `D / 5` later. A producer whose clock is wrong misses the time before the proposal, and its lane then adds about 80 ms.

Among 104 simulated nodes the p99 to the seal is 1.2 s with 30% silent, and 3.4 s with paused producers. Neither was compared with the earlier rules. Liars among real processes, processors without AVX-512, 30,000 tx/s and reads were not measured. A lane with over 70 kB a second publishes as before.

## What failed

- **Tables of the producers' keys.** A first profile gave the batches' signatures 23% of `peers`, because it added up each symbol over all threads. They have 10%, or about 45 µs each. Two multiplications with tables need no doublings, but the tables have 60 KiB, which are read in constant time and from a cold cache. That was slower.
- **A status every `D / 2` instead of every 100 ms.** It passed every test, since those of the lanes' defences have at most 100 nodes. With the rules of a large set forced on, a batch that a faulty producer gave to few nodes took 1.62 s to spread instead of 1.32 s, against a limit of 1.5 s. The change was reverted.
- **Priorities.** In three rotations of 12 s among 20 saturated nodes, the p99 was 2.74, 1.88 and 2.48 s. With a nice value of 5 for `verification` and `ledger` it was 1.76, 2.25 and 2.45 s. With slices of 300 µs for `peers`, the replica and the safety log it was 1.75, 1.89 and 1.81 s, but four further rotations did not repeat that, and `SCHED_BATCH` gained nothing in them. Among 960 validators the short slices gave 1.56, 1.57 and 1.67 s, against 1.52, 1.49 and 1.53 s.

The forced rules also failed both tests of a burst's retries in `capacity.rs`. Those depend on the seed. With eight seeds, 3 of their 16 runs exceed the limit without the rules, and 1 with them.

## What is left

- A plain validator still gets about 35 consensus messages in a height, most of them the three or four copies of a broadcast that make it survive faults. Each is a wake-up and usually an acknowledgement.
- Reads need no second call, and a flush is one call, as before. Copies take 2 to 3% of `peers`, and the counters of messages under 1%.
- `admission` is still a pool of rayon, so a node with clients yields after each request.
- `sync` polls four times a second, for 0.3 to 0.6 ms.
