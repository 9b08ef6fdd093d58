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

These are simulated in the lanes' test network, with 24 nodes whose median can process 400 entries a second, and a quorum 355. Clients offer 1,600 for 30 s, and then 240. The tests are in `tests/data_path/capacity.rs`. The figures before the fix are from an earlier form of the CPU model, with one queue instead of time slices.

| Round | Goodput in the last 20 s of the burst | Longest height | p99 from 30 s after it |
| --- | --- | --- | --- |
| 500 ms, before | 0 | 26.5 s | Infinite |
| 500 ms | 301 | 5.4 s | 1.1 s, as usual |
| 5 s, before | 0 | 30.1 s | Infinite |
| 5 s | 401 | 9.0 s | 5.2 s, as usual |

## What failed

- **Measuring a height from one execution to the next.** A block that is larger than its parent delays its own execution, so a rising load was cut at 70% of the capacity. The timestamps must now confirm it.
- **Growth by the last height alone.** One small block between large ones doubled the capacity in the middle of an overload.
- **Acting only at the end of a height.** The feedback took two heights, in which producers published 20 s of work. They now stop once the height in progress is slow and busy.
- **Cutting to the throughput after two overdue heights.** Faulty proposers then got 12% of a steady load refused.
- **Waiting for overdue heights when the producers are fast.** They had published 100 s of work by then. Omitted batches show it one height earlier.

## Cost

The first estimate can be half of the real capacity, which then takes about four heights to return. A faulty producer ignores the capacity, and can still fill its window. An entry waits twice as long for a full lane before it tries another.
