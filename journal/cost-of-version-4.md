# What version 4's fixes cost

Version 4 adds work to the main job: a draw lookup for each purchase, record versions, a larger summary and weights. It also takes the fsyncs off the consensus thread.

Release builds of `cd89f561` and `7107a2b2` ran alternately on an otherwise idle machine with 32 cores. Each run was a new devnet of 16 nodes on loopback, with 500 ms rounds, 200,000 accounts and 500,000 items, and `dervanta bench --rate 3000 --duration 30s`.

| | `cd89f561` | `7107a2b2` |
| --- | --- | --- |
| p50, ms | 362, 360, 358 | 360, 362, 366 |
| p99, ms | 617, 617, 613 | 617, 618, 621 |
| CPU seconds of a pruning node | 8.5, 8.3, 7.6 | 8.3, 7.9, 7.7 |

No run had a violation, and 99% of the transactions applied. The median p99 is 1 ms higher, and the CPU time is within the noise. Without packet delay the round dominates the wait, so this shows only that no stage has become slow.
