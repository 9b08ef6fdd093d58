# What a height costs one validator

## Problem

Among 10,000 validators, `ff5317c1` took 53 ms of CPU time for each height, on hosts where five validators share a core. The aim was to cut the part outside the lanes and the transport to well under half. **That aim is missed: the part fell by 28%.** Four fifths of what is left is curve arithmetic that the protocol requires.

## Method

The example `measure_heights` gives a real node core the five artifacts of each height, with 10,000 validators, 200 groups, real signatures and no transactions. It omits the transport and the safety log. The node is an ordinary validator, and gets one proposal in each height. Its certificates take rows in a random order, and each row lacks 0%, 11%, 33% or 40% of its votes. That is an assumption, which follows the rule by which an aggregator reports.

Each cell is the median of 90 heights in one run, in ms of CPU time. The builds ran alternately on 4 reserved cores of a Xeon with ADX and AVX-512, without LTO between crates. The machine's other cores were overloaded, so a pairing check took 1.85 ms instead of about 1.0. The state certificate's row, which no change affects, shows the noise.

| Step | `6de15d56` | `82ac0373`: no passes over the set | `609b42e3`: key sums too |
| --- | --- | --- | --- |
| Beacon and roles | 2.55, 2.43, 2.41 | 1.92, 2.10, 2.07 | 1.98, 1.99, 2.07 |
| State certificate | 1.95, 1.76, 1.84 | 1.76, 1.95, 1.89 | 1.80, 1.84, 1.82 |
| Proposal, with its parent certificate | 5.64, 5.13, 5.36 | 5.17, 5.60, 5.62 | 3.99, 4.09, 4.09 |
| Prepare certificate and notarization | 6.77, 6.21, 6.28 | 5.90, 6.41, 6.47 | 4.79, 4.86, 5.09 |
| Commit certificate and the next round | 5.28, 4.91, 5.11 | 4.66, 5.20, 5.23 | 3.64, 3.79, 3.86 |
| Execution, storage and the next contexts | 4.52, 4.16, 4.33 | 1.47, 1.50, 1.50 | 1.57, 1.52, 1.53 |
| The same, mean | 5.45, 5.09, 5.20 | 2.18, 2.30, 2.35 | 2.01, 2.02, 2.04 |
| **Whole height,** with timers and publications | 28.2, 25.6, 26.7 | 21.9, 24.4, 24.4 | 19.0, 19.5, 19.8 |
| Whole height, an earlier series | 28.8, 28.7, 29.2 | | 20.4, 20.7, 20.5 |
| That series with 30% crashed | 24.2, 24.1, 24.1 | | 17.6, 17.8, 17.6 |
| Peak resident memory, MB | 42, 42, 42 | 42, 43, 43 | 45, 45, 45 |

The first two builds have the example of `00a45c23`. A build took up to ten minutes, so there is not one for each commit. The rows separate most changes instead.

## Changes

| Commit | Change | Gain for each height |
| --- | --- | --- |
| `d812997a` | The commitment includes the membership's encoded size, which took a walk over every record and group. Tables, groups and the key log cache their sizes, and debug builds compare the total with the walk. Signers' rows are found directly and edited together. | 2.8 ms together, not separated |
| `b7c5c787` | The address book and the topology follow hashes of the state instead of scanning it. A new live set keeps the topology's layout. | See above |
| `82ac0373` | An epoch ranks the collector pool and the aggregators once. | 0.45 ms |
| `2ec20487` | Any subset of four neighbouring keys in a row is one term of a sum, from tables of 5.3 MB. The executor builds them over 20 heights, and a new set inherits those of unchanged windows. Each thread keeps the last 12 messages that it has hashed to the curve. | 4.0 ms together, not separated |
| `3240dedc` | A parent certificate or state signature is verified once in a height, and two new ones share one product. | Not measured. The example has neither case. |
| `147ddaa7` | A producer is sampled from its sector alone. | Not measured. The example's lanes are idle, so they sample from all sectors. |
| `609b42e3` | A participation certificate's key is the previous one's plus the difference. | 0.25 ms of the mean. The first sample after a start still takes 20 ms. |
| `64dab130` | The ticket and the header of a proposal that is superseded on arrival are verified only before a use. | No time measured. In a test, six proposals with different parent certificates cost one pairing check. |

The last matters in slow heights only. Ranks 1 to 4 propose unless rank 0's block is ready 200 ms after the round's end, and repair takes their proposals to every node. The overloaded run at 10,000 had 20 proposal messages for each node and block, against 4 at a light load.

## What failed

**Postponing more proposals.** `6b5f3882` also postponed proposals that a node would not relay and whose turn had not come, and those with a proposer's batch. It was on the main branch for ten minutes, before the simulator's tests had finished, and three of them failed:

| Test | Failure | Explanation |
| --- | --- | --- |
| `launch_starts_its_lanes_within_three_blocks` | Height 3 had not ended after seven views. The last had a notarization. | Probably the change. A node completes a proposal from its own equal batch on arrival, and that batch can be replaced meanwhile. No trace confirmed this. |
| `receipts_arrive_in_time_without_share_collectors_and_producers` | A p99 of 6.4 s, against 5 | Unknown |
| `receipts_arrive_within_12_s_on_long_rounds_with_paused_producers_and_censors` | A p99 of 14.5 s | It failed without the change too, with 12.3 s. As a study, seeds 1 to 3 had 7.3 to 7.5 s without the change and 7.4 to 7.6 s with it. |

All three pass with the narrower rule of `64dab130`, and no test was changed. That rule also alters fewer schedules, so the passes do not prove that the causes are gone.

**Checking a known parent certificate's vote again.** A first version did so even for the node's own certificate, which four tests rely on being accepted as it is.

## Not built

| Option | Reason |
| --- | --- |
| Prepared lines for the generator | In blst's safe interface, prepared pairs do not share their squarings. By a count of multiplications, a check would be slower. |
| The parent certificate from the node's own | The difference of two certificates needs a pairing too. In a model of eight collectors, choosing the difference row by row saved at most 11% of that one sum's terms. |
| Windows of five keys | In that model, windows of 3, 4 and 5 keys had 22%, 31% and 38% fewer terms than the 1,809 of single keys. Five would take 12 MB. |
| Verifying a state certificate only for a reader | It saves one check and one fsync, a tenth of the rest. The first read at an idle node would be some heights old, or would wait for both. |
| The beacon, the state certificate and the parent certificate in one product | They arrive at different times. Waiting moves work between the header and the vote, and delays the beacon. |
| Fewer fsyncs, and writing a body once | Each fsync backs a promise, and the second copy is a stored format. The two publications take 0.4 ms together. |
| Decompressing shares and votes on arrival | By an estimate, it takes 5 ms off the path from the header to the state certificate, and saves no CPU time. |

## What stands in the way

An ordinary validator needs five final exponentiations and eleven Miller loops in each height, which are about 10 of the remaining 19.5 ms. Its three sums of about 1,300 keys take about 5.5 ms. So the checks alone exceed a third of the original time, and with the sums they exceed half. Going below that needs a change of the protocol, such as a header that does not carry a second certificate of its parent.

Among 1,000 validators the sums and the passes are a tenth of the size, so the gain there is much smaller. Neither that nor real processes, collectors, aggregators, lying validators, reads, 30,000 tx/s, a set that changes in every epoch or a processor without AVX-512 were measured.
