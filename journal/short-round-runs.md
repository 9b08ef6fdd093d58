# Short rounds and 30,000 tx/s on machines

Each row is one run on machines in eight regions, with the [method](../docs/benchmarks.md#method) of the benchmarks. Cells are the p99 in seconds.

## 500 ms rounds

| Commit | Processes | Healthy | Censors | Late bodies | Split ranks | Invalid signatures | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3f2d912` | 1,000 | 2.12 | 3.76 | | | | 0.158 |
| `3f2d912` | 2,000, at 40 on a machine | 3.17 | | | | | |
| `65aa26d` | 500 | 1.87 | **7.16** | 6.10 | 6.65 | 6.02 | 0.175 |
| `a56237c` | 500 | 1.91 | 3.38 | | 5.93 | | 0.170 |
| `c1ec7e9` | 1,000 | 2.05 | 3.35 | 6.41 | 5.91 | 6.96 | 0.148 |
| `c1ec7e9` | 2,000 | 1.87 | 3.94 | 6.82 | | **9.25** | 0.141 |

The executable of `65aa26d` had the switches of the [ablations](latency-steps.md), all off.

**The first censor figure was luck.** A term lasts a minute, so a phase of 25 s samples about one set of producers. At `65aa26d` the push counts suggest that four of the eight censored. [Entry nodes now avoid such lanes](lane-routing.md), and later phases lasted 45 to 70 s.

**Random liars were no test.** They gave 3.81 s at `3f2d912`. Liars that act just before each deadline give nearly twice that.

**CPU figures of different sizes do not compare.** The clients' requests and the group's work are spread over all processes. How much of the fall from 0.170 to 0.148 is the code's is unknown; at equal size it is 0.158 to 0.148.

**Invalid signatures get worse with size, and miss the target of 7 s at 2,000.** The median notarization took 0.38, 0.95 and 1.20 s at 500, 1,000 and 2,000 processes, and the median commit 0.74, 1.54 and 2.50 s. The simulator charges no CPU time, so it did not show this. No profile was taken. From the code:

- A collector that meets an invalid share derives the group's share keys, which takes 0.53 s. Until `2a86ae5` it did so ahead of time at every height, which cost a computed 0.018 core.
- It then checks at least 201 shares singly, at 0.83 ms each. With 30% invalid, checking subsets saves nothing.
- A ban is local to the collector. More validators mean more groups and more collectors, so each must find the liars again.

Share keys that are derived once at a group's activation and stored would remove the first cost. A proof of an invalid share that other collectors accept would remove the third. Neither is built.

## 5 s rounds, 200 processes

| Commit | Time at 30,000 tx/s | p99 | Median memory | Highest upload | Applied a second at 60,000 |
| --- | --- | --- | --- | --- | --- |
| `3f2d912` | 5 minutes | 8.63 | 837 MiB | 129 Mbit/s | About 24,000 |
| `65aa26d` | 2 minutes | 7.38 | 603 MiB | 156 Mbit/s | 37,379 |
| `a56237c` | 5 minutes | 7.71 | 552 MiB | 97 Mbit/s | |
| `c1ec7e9` | 5 minutes | 7.55 | 556 MiB | 80 Mbit/s | 34,989 |

Execution still ends 0.7 s after the commit in the median, since eight processes execute at once on eight cores. In the last overload, 8.7% of the transactions expired and 3.7% were refused after their draw's close. The busiest sender got only 54% applied, against 93% before [senders had their own allowances](marketplace-review.md).

The reports of the 500-process run of `65aa26d` and the 200-process run of `a56237c` list violations at block 1. Their signer counts are those of the [preceding network](generator-overload.md) on the same ports.
