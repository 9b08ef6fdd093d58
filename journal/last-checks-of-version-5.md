# The last checks of version 5

## What the fixes cost

`ff5317c1` and `723f8c47` ran alternately on an otherwise idle EPYC with 32 cores and without AVX-512. `testnet emulate` had 16 nodes, 500 ms rounds, 200,000 accounts, 500,000 items and 3,000 tx/s for 35 s. No run had a violation.

| Three runs each | `ff5317c1` | `723f8c47` |
| --- | --- | --- |
| p99, ms | 1,316, 1,294, 1,289 | 1,357, 1,337, 1,340 |
| Cores for each node | 0.287, 0.285, 0.287 | 0.305, 0.299, 0.290 |
| Median memory, MiB | 72, 73, 73 | 78, 77, 77 |

So a small network is 4% slower, and takes 4% more CPU time. The gains in speed concern large sets.

## Faults

All 71 schedules passed on `c0742fa6`, with 10 nodes, 100 tx/s and 1 s rounds. So did five scenarios of the audit with seed 1, and CI ran the sixth on `723f8c47`.

## The testers' scripts

119 of the 133 scripts that showed bugs of `ff5317c1` ran on `c0742fa6`. 109 showed none. Of the other ten:

| Count | Result |
| --- | --- |
| 1 | It showed [a bug that I had missed](replay-abandoned-slow-blocks.md). It passes after the fix. |
| 3 | They still report a bug, for known reasons: one [writes a stale header itself](stale-safety-log-header.md), one takes a [suspended record](expired-records-revived.md) for an expired one, and one has a cache that omits `Age`. |
| 4 | They need builds of earlier releases, which I lacked. |
| 1 | Its kill missed the moment in a publication that it needs. |
| 1 | It showed the stall below. |

One of the 109, on standby terms with slow uplinks, is weak evidence: it counted no block bytes, and only 26% of its transactions had a receipt when it ended.

## An observer stalls behind a very fast chain

**Open.** One script runs a single validator with rounds of 10 ms, and two pruning observers with an index. In 6 of 11 runs at about 95 blocks a second, an observer fell behind near height 1,000, advanced ever more slowly, and then made no progress for 30 s or more. `f1e7cf14` did so too. In 24 further runs the same machine made only about 30 blocks a second, and the observers kept pace.

The cause is unknown, and so is whether `ff5317c1` has it. My guess is a timeout or a budget that scales with the network delay of 2 ms. I found it too late to change code, and it has no test.
