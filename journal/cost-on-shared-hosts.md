# What a validator costs among 10,000, and on shared hosts

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

## Problem

With 40 validators on a host of 8 cores, [CPU time sets the latency](size-or-density.md). A validator took about 0.12 core at 3,000 tx/s with 500 ms rounds, against a target of 0.08. Among 640, verification had 19% to 25% of a host, the ledger 12% to 17%, `peers` 15% to 19% and the replica 8% to 13%. One of those hosts lost a quarter of its time to its hypervisor.

## What grows with the validators

The example `measure_heights` gives a real node core the five artifacts of each height, with 10,000 validators, 200 groups and no transactions. Its certificates take rows in a random order and lack 12% of each, which is an assumption. Cells are the median CPU time in ms at `2a67bf7f`, on a busy EPYC machine. The roofline is 1.25 ms for a pairing check there, and about 1 µs for each key of a sum.

| Step | Healthy, 610 heights | 30% crashed, 100 heights | Roofline |
| --- | --- | --- | --- |
| Beacon and roles | 1.8 | 1.7 | 1.3 |
| State certificate | 1.3 | 1.3 | 1.3 |
| Proposal, with its parent certificate | 3.0 | 2.5 | 2.3 |
| Prepare certificate and notarization | 3.7 | 3.2 | 2.9 |
| Commit certificate | 2.9 | 2.4 | 2.3 |
| Execution, storage and the next contexts | 4.3 | 3.9 | Under 1 |
| **Whole height** | 19.1 | 16.4 | |

The guess was that epoch changes or rankings hide a large cost. They do not: no execution took over 22 ms in a run that crossed an epoch, and those slow ones count a participation sample. Two thirds of a height is curve arithmetic. A key setup with 128 dealers and a snapshot were not measured.

## Changes

| Change | Before | After | Method |
| --- | --- | --- | --- |
| A validator's row is found among as many rows as were removed, and bitmaps are read by byte | 4.0 ms | 3.1 ms | The execution step above, both builds at once |
| An entry node defers verification like any other node, and a proposal expedites only the batches that it names | 24.5 and 25.0 ms a second | 20.2 and 19.9 | The verification thread of 20 emulated nodes, `2a67bf7f` and `c30d8da1` at once on an overloaded machine. The two parts were not separated, and a whole node was unchanged within the noise. |
| A producer at its upload limit sends a whole batch to 2 roots instead of 3 | 860 entries a second | 1,143 | Simulated: 24 validators on 30 Mbit/s |
| No node uses a standby term whose ticket is later than the second block after its height | p99 5.9 s | 3.5 s | Simulated: 25 validators, replaced victims, seed 0 |

The last two came from tests that the second change made fail. The goodput test asked for 850 of a possible 870, because its lanes have only six producers, and neighbouring rates gave 847 to 866. In the victims' test, a released validator opened a term seven heights late. Only other lagging nodes accepted its ticket, and their entries counted as covered for two blocks. With the fix, seeds 0 to 11 have p99s of 3.4 to 4.9 s.

Deferral has two corrections. An entry node measures its latency at a batch's arrival, and a deferral does not extend the two blocks for which a batch covers its entries. Counting those blocks from the arrival instead raised the copies of an entry to 1.56 when batches were late.

## Not kept

| Option | Result |
| --- | --- |
| Nice values of 10 for the ledger and 5 for verification | Median commits of 0.51 to 1.77 s, against 0.45 to 0.53 s |
| A nice value of 5 for the ledger alone | 0.44 to 0.61 s |
| `SCHED_BATCH` with long slices for both | 0.44 to 0.62 s |
| Transparent huge pages | 19.6 to 20.0 ms of the ledger in each second, against 19.9 to 22.2 |
| Executing rank 0's block `D / 6` after its assembly, so that votes go first | Not measured. Two fault tests failed in a build with it. In one, a height without lane messages passed its recovery view, which 12 other seeds did not repeat without it. The cause is unknown. |
| Treating a late latency sample as a pause | It made the victims' test pass by changing its schedule. The estimate had never been inflated. |

The first four rows are six runs of 64 emulated nodes at 3,000 tx/s, with 8 nodes on each pair of cores and each setting for 9 s. That machine had no AVX-512 IFMA, so verification took 0.09 core and saturated it. A lower priority then starves work that the next vote needs. Hosts with idle time may differ.

## What is left

**The target is missed.** No further function has a large share: the allocator has a tenth of the ledger's thread, and `peers` is flat. By an estimate from its messages, a node sends about 540 packets a second, of which 195 are needed for the bodies and about 220 are acknowledgements.
