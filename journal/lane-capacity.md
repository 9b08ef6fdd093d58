# A shortage of CPU time became a stall that sustained itself

## Problem

A model that ran 10,000 validators on busy hosts found it at `ff5317c1`. Without any fault, the network stalled at 3,000 tx/s, and did not recover at 300. On one machine, 40 nodes did not recover from a burst. Another model showed blocks of 30 s when the relays' uplinks were the limit.

The lanes accepted a full block in every round, whatever a quorum could process. A slow height thus made the next block larger. Each node also admitted at least 4 KiB and retried 4 KiB a second, which is 40 MB among 10,000. [Defences against silent producers](slow-observers.md) added further work.

## Fix

Producers pace their lanes to a [capacity](../docs/spec/lanes.md#capacity) that slow heights lower. The existing backlog flag then makes entry nodes answer 429. The least backlog and the retry budget are divided by the number of validators, and a standby term gets only unused capacity. A proposal's batches are verified first.

| Signal | Judgement |
| --- | --- |
| The duration of a height alone | Not built. Faulty proposers and chosen victims make heights slow at any load, so the capacity would fall to its minimum. |
| The producer's own load alone | Not built. A producer that is faster than a quorum would never slow down. |
| **A slow height in which the node was busy, or whose block omits old batches** | Neither condition can be had without real work. Heights that are very slow count without them, down to a higher minimum. |
| A smaller share of the block | It needs a new protocol version, since members call a proposal that omits batches incomplete. |

## Results

These are simulated in the lanes' test network, with 24 nodes whose median can process 400 entries a second, and a quorum 355. Clients offer 1,600 for 40 s, and then 240. The tests are in `tests/data_path/capacity.rs`. The figures before the fix are from an earlier form of the CPU model, with one queue instead of time slices, and from the last 20 s of a burst of 30 s. That interval gave 163 to 405 after the fix, depending on the time of one large block, so the test now counts the whole burst.

| Round | Goodput in the burst | Longest height | p99 from 30 s after it |
| --- | --- | --- | --- |
| 500 ms, before | 0 | 26.5 s | Infinite |
| 500 ms | 319 | 5.4 s | 1.1 s, as usual |
| 5 s, before | 0 | 30.1 s | Infinite |
| 5 s | 342 | 10.8 s | 5.3 s, as usual |

## What failed

- **Measuring a height from one execution to the next.** A block that is larger than its parent delays its own execution, so a rising load was cut at 70% of the capacity. The timestamps must now confirm it.
- **Growth by the last height alone.** One small block between large ones doubled the capacity in the middle of an overload.
- **Acting only at the end of a height.** The feedback took two heights, in which producers published 20 s of work. They now stop once the height in progress is slow and busy.
- **Cutting to the throughput after two overdue heights.** Faulty proposers then got 12% of a steady load refused.
- **Waiting for overdue heights when the producers are fast.** They had published 100 s of work by then. Omitted batches show it one height earlier.
- **Brakes at each producer alone.** The two fastest of eight took over the load of the others, and published 20 s of work within one height. A producer now stays near the load of the lanes that have a backlog.
- **Evidence that one liar could make.** Reading the landed change showed two ways: a late timestamp made a complete block look as if it omitted old batches, and one withheld batch looked like a slow downlink. The first now counts from the round's end, and the second needs most lanes.
- **Counting all of an execution as busy.** A model that tested this fix froze the disks of an idle network for 12 s, and a later burst got 429. An execution now counts only as far as verification accompanies it, and nearly empty lanes are never cut.
- **Growth for each height.** With short rounds, the capacity doubled before an excess could show.

## Real processes

These are single runs of `d0235e39` and `ff5317c1` side by side, with emulated links, on cores that the nodes saturate. The builds had no LTO, and up to 14% of the packets were late.

| Set-up | `ff5317c1` | `d0235e39` |
| --- | --- | --- |
| 40 nodes on 3 cores, 5 s rounds, 5,000 tx/s for 20 s, then 800 for 80 s | 4 blocks and 677 receipts a second after the burst, with gaps of 38 s | 17 blocks and 1,318 receipts a second, with gaps of 8 s |
| The same: standby terms after the burst; block bytes for each receipt | 71; 136 | 0; 97 |
| 32 nodes on 3 cores, 500 ms rounds, 800 tx/s, paused producers: p99 | 6.3 s | 4.9 s |

## Retries of clients

In that run the p99 had not recovered after 80 s, because the clients still retried the burst, and the lanes served them like new transactions. A marked retry now gets only a part of a node's backlog, and none while the node is busy and late. In the simulation, the p99 of new entries fell from infinite to 3.8 s with 500 ms rounds and 8.3 s with 5 s rounds, while the retries took the remaining capacity. A smaller part of the backlog alone did not suffice: the retries still drove the capacity into slow heights.

The next runs, at `70d729b3`, had a contended host with 57 to 81% late packets. Blocks kept coming, with gaps of up to 22 s, but at about 650 receipts a second the ordinary load was itself an overload, and the p99 did not recover. With 32 nodes and a burst of 3,000 tx/s for 10 s, it recovered after 15 s, and not within 35 s at `ff5317c1`.

`8b9fce15` and `ff5317c1` then ran alternately, three times each, on an otherwise idle EPYC machine without AVX-512 IFMA or LTO. The set-up was the first row above, with 110 s after the burst. Recovery means a lasting p99 of at most 12 s. The third run of `8b9fce15` waited 23 s for its host's CPUs.

| | `ff5317c1` | `8b9fce15` |
| --- | --- | --- |
| p99 before the burst, s | 6.5; 6.4; 6.4 | 6.4; 6.4; 6.4 |
| Recovery, s | None; 75; 75 | 45; 45; 65 |
| Longest gap between blocks, s | 30; 10; 11 | 7; 9; 10 |
| Share with a receipt after the burst | 81%; 98%; 98% | 99%; 99%; 99% |
| Standby terms after the burst | 188; 222; 273 | 0; 2; 0 |

The network recovers sooner, but **misses the target of 30 s.** This machine is also a weaker test than the first, since `ff5317c1` recovered in two runs.

## Cost

The first estimate can be half of the real capacity, which then takes about four heights to return. A faulty producer ignores the capacity, and can still fill its window. Retries drain more slowly, so more of a large burst expires. In the simulator, whose clients submit to five nodes at once and mark no retry, saturated hosts still had up to 1.39 entries for each receipt. An entry waits twice as long for a full lane before it tries another.

## Open limits

Each has a `known_issue_` test, which is expected to fail.

| Test | Result |
| --- | --- |
| `saturated_hosts_do_not_recover_within_30_s_after_a_burst` | At a usual CPU load of 97%, the p99 is 25.5 s instead of 2.4 s, and 16% of new transactions become final. |
| `faulty_proposers_name_batches_beyond_the_capacity` | If a proposal of every third height names all batches of two faulty producers, a height takes 17.4 s with one of four seeds. Only a rule for blocks could prevent that, and [the one that I tried](#a-share-of-the-block-from-final-chain-data) failed. |
| `retries_of_a_burst_cause_a_further_slow_height` | With 5 s rounds, 4 of 16 seeds missed the bound of `retries_of_a_burst_displace_no_new_entries`, two of them by under 0.5 s. None did with 500 ms rounds. After the two fixes below, 3 of 16 do. |

In the last case the estimates diverge after the burst. Slow nodes stay near 270 entries a second, below the real 355, while fast ones see timely heights and reach 1,400. Their lanes then take the waiting retries, and a block holds 15 s of work. I capped a busy node's growth at the throughput divided by its busy fraction, or 1.5 times the throughput. Nine of 16 seeds then failed, mostly because the retries drained too slowly: the high estimates make up for the low ones. A fix needs an estimate on which producers agree.

## Faulty producers

A model that reviewed the capacity wrote both tests, which are now in `tests/data_path/faulty_capacity.rs`.

- **Two producers ignored the capacity**, and caused a height of 17.7 s with 5 s rounds. Nodes verified two windows of each lane, and correct proposers named them all. A node now [limits what it verifies](../docs/spec/lanes.md#capacity) unless a proposal names it. The longest height is 9.1 to 10.5 s over four seeds. A proposer whose estimate is under half of a producer's can now omit batches that members expect, and so lose its view to a later rank. That needs long rounds, and a lane with over 0.3 windows outside final blocks.
- **Five false backlog flags** held the correct lanes at a sixteenth of their rate, and 14% of the entries became final in time. Without slow heights, the flags now limit only a busy producer, and not below 9/8 of the recent throughput. My first version ignored them until a height was slow. Fast producers then took over the load in the first height of a burst, and both tests of retries failed. Faulty proposers that also keep the capacity below its whole can still make the flags count.

## A share of the block from final chain data

I tried this for protocol version 5, in the proposer of the lanes' test network only, with one run of each test. A segment may weigh a part of one window. After a slow interval between two timestamps, that part falls to 7/8 of the heaviest segment's rate, and at least 1/16. Otherwise it doubles.

| Rule | Longest interval with two faulty producers | Refused of 75,000 entries while faulty proposers delay 3 of 10 heights | A burst in a network with room |
| --- | --- | --- | --- |
| None | 18.6 s | 0 | In time |
| That rule | 11.5 s | 34,813 | In time |
| The same, growing only to twice the last segment | 10.6 s | 57,095 | Late |

Final data shows that a height was slow, but not whether work or a faulty proposer made it so. A node tells those apart by its own busy time, which no block states. The rule thus gives liars a cheaper attack than it removes, and is not in version 5. The gain in the second row came while the part was still whole, so a fixed limit of one window for each segment might give it alone. That would only halve what a faulty producer adds, and I have not tried what it costs correct lanes, which use 1.75 windows in a long height.
