# The data path on busy hosts and at ten times the load

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

## Problem

At `9d59d59c`, 672 validators had a p99 of 1.53 s with 14 on each host, and 3.0 s with 42. Among 2,016 on busy hosts, blocks held each transaction 1.8 times, and a node still got 20 standby tickets for each block long after a crash. Further goals were 0.08 core at 3,000 tx/s, and 55,000 tx/s on 100 Mbit/s.

## Slowness that multiplied traffic

The causes were found by reading. The figures are simulated in the lanes' test network.

| Cause | Change | Without it | With it |
| --- | --- | --- | --- |
| An entry node resent until it had *verified* the batch. | A signed batch stops attempts for `3 D`. | 2.2 forwards of an entry at a node that executes late | Under 1.1 |
| After timeouts, a player's five nodes avoided different lanes, and retried widely. Duplicates counted only from a 32nd of a lane's rate, which is the whole ordinary load. | A fifth of duplicates in most lanes ends avoidance and wide retries. | 1.88 copies | 1.48 |
| The timeout stayed at 700 ms. | It then doubles. | 1.48 copies | 1.34 |
| Any standby batch made all validators reveal tickets. | Only one of half the mean scheduled size does. | Tickets go on | They end |
| Each hop's check queued behind the verification of batches. | It has its own thread. | | Not measured |

An attacker that pays for enough duplicates can now slow the retries around censors.

## Ten times the load

A transaction of the default mix has about 94 bytes, and not the assumed 85.

| Stage | Roofline, computed | Reached |
| --- | --- | --- |
| A producer's upload with 17 copies | 47,500 tx/s | 47,600, simulated |
| With 8 stripes for each region, or 13 copies | 62,000 | 61,400 of 100,000 offered, simulated with blocks of 6 MiB |
| Blocks of 4 MiB every 650 ms | 68,000, and prices rise from 51,000 | 52,100 of 55,000, simulated |
| One connection with 280 ms and 0.1% loss | 0.2 MB/s: 17,000 with whole batches, 85,000 with 10 gateways | 21,700 on 8 emulated nodes at `9d59d59c`, with 27% late packets |
| The `peers` thread | | 0.2 core in that run, so it was not split |

Small networks therefore cannot show the capacity. The replay had the same bound of one connection, and now downloads up to 8 blocks from near nodes. That gain was not measured.

The next runs simulate 200 nodes with 100 Mbit/s and 450 ms of votes, without loss, CPU time or receipts. Each is one run of 20 s. The p99 ends at the block's seal, about 0.7 s before a receipt.

| Offered | Goodput and p99 with 4 MiB | With 6 MiB |
| --- | --- | --- |
| 30,000 | | 30,200; 1.06 s |
| 30,000, and 30% fall silent | 27,700; 2.75 s | 28,400; 2.31 s |
| 55,000, always with 10 stripes | 47,600; infinite | |
| 55,000 | 52,100; 5.5 s | 53,300; 2.6 s |

**The default stays 4 MiB.** With 6 MiB, the goodput on 30 Mbit/s uplinks was 849 entries a second, and its test requires 850. A larger block also lets faulty producers send half as much again. So 55,000 tx/s at a p99 of 3 s is missed.

## Cost at 3,000 tx/s

One emulation of 40 nodes ran both builds side by side, on an overloaded machine with 64% late packets. The changes were not separated: jobs without rayon's spinning, two verifications in a height, IDs hashed from a batch's bytes, the IFMA library for single signatures, and statuses without their own wakeup.

| Cheapest quarter of the nodes | `9d59d59c` | Shortly before `d8547f02` |
| --- | --- | --- |
| Verification, thousandths of a core | 41 | 38 |
| Its time slices in a second | 21 | 6 |
| `peers` | 52 | 54 |
| Whole node | 165 | 165 |

**The target is missed.** The signature library has 69% of the verification thread. `peers` has a flat profile, with 29% in the kernel, so it takes fewer messages.

| Not built | Why |
| --- | --- |
| Half as many batches | It adds up to 125 ms. |
| Another erasure code | A fixed cost of each decoding is 15% of `peers` among 40 nodes, but only 192 of 10,000 are roots. |
| Another allocator | All of libc has 9% of both threads, and the others [took more memory](resident-memory.md). |

Timers for missing batches took the simulation without lane messages from over 63 s to 54 s, on a busy machine. Map lookups still lead its profile.
