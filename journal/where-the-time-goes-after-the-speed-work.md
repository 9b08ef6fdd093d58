# Where the time goes at 10,000 validators: `4cf0795d`

**The network now launches and carries 3,000 tx/s at both round intervals, where [`ff5317c1`](where-the-time-goes-at-ff5317c1.md) stalled. It misses every target of latency and CPU time, and it still stalls for up to a minute after a fault under load.** No run had a violation or an unexpected exit, and the final check of receipts completed.

## Question

960 validators carried 3,000 tx/s at a p99 of 1.5 s, but `ff5317c1` had stalled only at 10,000. Does that size launch, carry the load and recover, and what limits it then?

## Set-up

There was one run each of `plans/full-size-500ms.toml` and `plans/full-size-5s.toml`. 250 hosts ran 40 validators each, on 8 virtual cores of an AMD EPYC (family 25, model 17, with AVX-512 IFMA). Eight regions had round trips of 20 to 280 ms, 0.1% loss, an MTU of 1,500 and cubic, from the launch on. Six machines sent the load as new players, on the reference state. `testnet report` made the tables.

Other tenants took 14 to 21% of the hosts' CPU time in the healthy phases, and 30 to 46% at the 90th percentile. The runs of `ff5317c1` had lost 11%, so the two are not side by side. A tunnel carried the traffic, and reached about 100,000 segments a second at a host.

## Duration and limit

The limit is 99% of a round, plus 0.49 s for two votes over direct links with no CPU time.

| Rounds, load | p50, s | p99, s | Limit | Target | p99 of `ff5317c1` |
| --- | --- | --- | --- | --- | --- |
| 500 ms, 300 tx/s | 1.53 | 2.21 | 0.98 | | 2.19 |
| 500 ms, 1,000 tx/s | 1.69 | 2.98 | 0.98 | | 2.44 |
| 500 ms, 3,000 tx/s for 35 s | 2.11 | **3.02** | 0.98 | 1.95 | A stall |
| 5 s, 1,000 tx/s for 10 s | 4.02 | 6.59 | 5.44 | | 7.34 |
| 5 s, 3,000 tx/s, the first 30 s | 4.37 | **6.88** | 5.44 | 6.5 | 10.23 |
| The same, all 45 s, whose last sends wait through the burst | 4.42 | 9.47 | 5.44 | | A stall |

At 3,000 tx/s, 7% and 5% of the transactions got a 429 from some node, and all got a receipt. The median memory was 240 and 256 MiB, within the target of 300. It reached 328 and 368 MiB in the backlogs below.

## When the validators finished

Milliseconds from the block's timestamp until 50% / 90% / 99% / the last of the validators, in the median height. The last ones at 3,000 tx/s finished only after the later faults.

| Stage | 500 ms, 300 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| Header | 126 / 190 / 342 / 857 | 139 / 214 / 472 / 35,912 | 109 / 176 / 303 / 79,541 |
| Block verified | 140 / 209 / 324 / 647 | 166 / 281 / 442 / 790 | 164 / 290 / 510 / 923 |
| Prepare certificate | 368 / 431 / 603 / 2,060 | 524 / 625 / 3,984 / 32,632 | 711 / 821 / 1,094 / 71,212 |
| Commit certificate | 575 / 635 / 832 / 2,060 | 775 / 868 / 6,591 / 125,305 | 1,101 / 1,199 / 1,646 / 218,814 |
| Executed | 588 / 659 / 1,068 / 2,742 | 807 / 1,069 / 7,872 / 126,354 | 1,190 / 1,564 / 4,046 / 219,720 |
| State certificate | 748 / 802 / 1,095 / 2,742 | 973 / 1,093 / 5,890 / 107,533 | 1,344 / 1,564 / 3,194 / 92,765 |

"Block verified" omits the 1 to 8% that never verified a block before it was final.

## What they did meanwhile

Means for one validator and one height, in ms. Threads overlap, so only the replica's rows add up to the height.

| | 500 ms, 300 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| A height lasted | 748 | 1,026 | 5,001 |
| Computing: replica / signatures / ledger / other | 20 / 5 / 5 / 5 | 21 / 30 / 26 / 9 | 26 / 131 / 87 / 33 |
| Sending and receiving, with the lanes' logic | 12 | 20 | 94 |
| On disk, in fsyncs | 27 | 41 | 68 |
| The replica waiting for a core | 91 | 173 | 258 |
| The peers' thread waiting for a core | 69 | 185 | 492 |
| The replica waiting for messages, other threads or the round's end | 637 | 832 | 4,716 |
| Header to state certificate: elapsed / CPU time times five validators a core | 628 / 196 | 915 / 485 | 1,382 / 938 |
| Hosts idle / stolen | 39% / 20% | 23% / 14% | 38% / 14% |

The fit over the short rounds gives 42 ms for a height and 21 µs for a transaction.

**The last were last because of their machines.** At 3,000 tx/s, the tenth of the hosts with most stolen time held 57 to 62% of the slowest 10% of the validators, and 87 to 96% of the slowest 1%.

## Faults

| Rounds, phase | Result |
| --- | --- |
| 500 ms, at most 100 holders of public roles paused | One height took 55 s, 31 s of that after their release. It ended only after the next phase had killed 30%. [The analysis](stall-under-chosen-victims-at-10000.md) has the evidence. |
| 500 ms, 30% killed; their return; 6,000 tx/s | **No measurement,** since all began in that stall or its backlog. In the last, blocks came every 2.7 s with 3,500 receipts a second. |
| 5 s, 12,000 tx/s for 25 s, with 30% killed in the last 10 | A height took 28 s. 28% of that burst expired. The next 45 s had 5,200 receipts a second. |
| 5 s, the killed return, a tenth with empty disks | A gap of 31 s. 96% of them voted again, after 47 s in the median. |
| 5 s, an even partition of 15 s, and 45 s after it | Blocks resumed, with gaps of up to 16 s. The p99 was still 59 s. |

With 5 s rounds, 88% of all transactions were applied, 1% failed and 11% expired. None failed with `sales_suspended`, against 53,447 at `ff5317c1`. No phase after the burst returned to the usual p99. The load machines lacked descriptors in three phases of a backlog, whose latencies are therefore not valid.

**My mistake in the plan:** I put the chosen victims before the crash and the higher rate, which cost those measurements. The plan now has them last.

## Side by side at 960 validators

`ff5317c1` and `4cf0795d` ran alternately on 24 such hosts, with 500 ms rounds and 300, 1,500 and 3,000 tx/s. The new tool measured both. Stolen time varied from 6 to 16% between phases.

| Three runs each | `ff5317c1` | `4cf0795d` | Target |
| --- | --- | --- | --- |
| CPU time for a height, fitted, ms | 45.1, 47.4, 35.2 | 33.9, 32.2, 33.6 | Half |
| CPU time for a transaction, fitted, µs | 17.3, 24.2, 24.7 | 21.7, 20.3, 20.8 | Half |
| CPU time for a height at 300 tx/s, measured, ms | 48.9, 52.2, 39.0 | 37.0, 34.6, 35.7 | |
| Cores at 3,000 tx/s | 0.114, 0.133, 0.117 | 0.108, 0.108, 0.108 | |
| p99 at 300 tx/s, s | 1.74, 2.02, 1.53 | 1.74, 1.56, 1.68 | |
| p99 at 3,000 tx/s, s | 2.01, 11.51, 2.32 | 2.86, 1.91, 2.40 | |

By the medians, a height costs 26% less. **A transaction shows no gain beyond the noise, and neither does the p99,** except that one run of `ff5317c1` began to collapse. The passes over the set, which were removed, are ten times as long at 10,000.

One further run of `4cf0795d` had a p99 of 3.07 s with 30% killed under load, 3.34 s at their return, and 6.84 s with chosen victims. So 960 validators do not show the stall.

On faster hosts (family 26, 4% stolen), one run of `b43950f4` had a p99 of 1.52 s at 3,000 tx/s and 2.19 s at 6,000, with 28 ms and 14 µs. A scheduler slice of 300 µs for the replica and the peers' thread gained nothing there: 1.56, 1.57 and 1.67 s, against 1.52, 1.49 and 1.53.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| p99 of 1.95 s with 500 ms rounds | The protocol's own path. A transaction waits for a batch and the next height, and then for three collections. Heights follow each other without a pause. | At 300 tx/s the p99 is already 2.21 s, and a height takes 748 ms. CPU time explains a third of the time from header to receipt there, and half at 3,000 tx/s. |
| p99 of 6.5 s with 5 s rounds | Verification and execution of 15,000 transactions, with five validators on a core | They fill 938 of the 1,382 ms from header to receipt. |
| Half the CPU time of a height | Six pairing checks and their key sums | They are four fifths of [the replica's work](cost-of-a-height.md), and the replica has 20 of 46 ms. |
| Half the CPU time of a transaction | The signature library and the ledger's copied tree nodes | [They take](cost-of-a-transaction.md) about 10 and 8 µs. Our own batch equation halved the first, and was removed because it is no maintained library. |
| 6,000 tx/s under 3 s | The same, and then the hosts' links | At 21 µs it needs over 0.15 core, and a validator had about 0.13. That is computed, since the phase began in a backlog. |
| 30% killed under 3 s | Not measured at this size | 3.07 s among 960 |

## What it costs elsewhere

`ff5317c1` and `967cb190` ran alternately on an otherwise idle EPYC with 32 cores and **without AVX-512**, with 16 nodes, 500 ms rounds, 200,000 accounts and 500,000 items. The difference includes every fix since the release, such as the second fdatasync of a vote. No run had a violation.

| Three runs each | `ff5317c1` | `967cb190` |
| --- | --- | --- |
| 30,000 tx/s for 20 s on loopback: p99, ms | 943, 934, 862 | 1,623, 1,031, 936 |
| Its cores for each node | 1.09, 1.08, 1.04 | 1.08, 1.10, 1.08 |
| 3,000 tx/s with emulated regions: p99, ms | 1,346, 1,339, 1,332 | **1,423, 1,388, 1,439** |
| Its cores | 0.299, 0.307, 0.288 | **0.335, 0.314, 0.324** |
| Four nodes killed: p99 in the first 5 s, ms | 1,941, 2,580, 1,882 | 2,926, 2,618, 2,373 |
| The p99 of the next 25 s | 2,301, 2,195, 2,171 | 2,332, 2,267, 2,078 |
| Its cores | 0.364, 0.364, 0.338 | **0.412, 0.385, 0.369** |
| Four nodes lie with late bodies: p99, ms | 5,171, 4,960, 4,292 | 5,790, 4,380, 3,726 |
| Thousands of account reads a second at one of 4 nodes, with a proof | 22.2, 21.8, 22.6 | 21.5, 22.0, 22.5 |
| Without one | 37.7, 31.0, 36.4 | 29.3, 31.6, 33.8 |

**A small network is thus about 6% slower, and takes 6 to 8% more CPU time,** for a cause that is not isolated. Only the bold rows have ranges that do not overlap. The first run of `967cb190` waited 11 s for its host's CPUs. The emulator delivered up to 5% of the packets late in all runs with liars and two of `967cb190` with a kill, and each phase of reads lasted only 3 s.
