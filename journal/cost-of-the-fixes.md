# What the fixes cost on a healthy chain

Several fixes add work to every height: a stored state certificate, more compactions of the safety log, and the headers in the index.

`d33159a` and `45ccafe` ran alternately, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. Each run was a new devnet of 7 nodes, with 500 ms rounds, 100,000 accounts and no added delay, under `dervanta bench --rate 3000 --duration 20s`. No run had a violation.

| | `d33159a` | `45ccafe` |
| --- | --- | --- |
| p50, ms | 361, 354, 362 | 355, 362, 357 |
| p99, ms | 611, 606, 614 | 606, 613, 610 |
| Cores of a node, mean | 0.316, 0.312, 0.335 | 0.311, 0.334, 0.340 |
| Whole run with the start, s | 23.2, 23.1, 23.4 | 23.7, 23.9, 23.8 |

Latency is unchanged, and CPU time is within the spread of the runs. The extra 0.6 s is probably the later start of a synced node [with short rounds](reads-after-a-restart.md).

The load generator makes no precheck, so these runs do not show that round trip. They have no snapshot, slow disk or wide-area link either.

The same runs were repeated after the later fixes, among them one more fdatasync for each beacon.

| | `d33159a` | `c2845b9` |
| --- | --- | --- |
| p50, ms | 352, 349, 363 | 360, 357, 360 |
| p99, ms | 602, 602, 614 | 608, 609, 611 |
| Cores of a node, mean | 0.313, 0.314, 0.332 | 0.317, 0.320, 0.315 |

A third series followed the admission of groups by final blocks.

| | `d33159a` | `5ac0ca6` |
| --- | --- | --- |
| p50, ms | 360, 356, 360 | 358, 351, 347 |
| p99, ms | 612, 609, 612 | 610, 603, 595 |
