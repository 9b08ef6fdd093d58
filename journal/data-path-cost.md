# CPU and upload of the data path

## Problem

At `3f2d912` a validator used 0.102 core at 3,000 tx/s with 5 s rounds, and 0.158 with 500 ms. The busiest uplink peaked at 129 Mbit/s at 30,000 tx/s, and at 208 with full lanes.

Each second, one of 1,000 validators received 40 batches, 10 lane statuses, 4 consensus statuses, 3 forwarded messages and 9 other consensus messages.

## Signatures

Best of 40 runs with AVX-512 IFMA, on a loaded machine:

| Signatures in a batch | 1 | 8 | 75 | 150 | 300 | 600 | 1,200 | 2,400 | 4,800 | 9,600 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| µs for each | 25.8 | 12.0 | 7.4 | 10.0 | 7.3 | 6.7 | 5.6 | 4.3 | 4.3 | 4.8 |

The guess was that 200 ms of all lanes, or 600 signatures, would give most of the gain. It takes thousands, so a node collects batches for up to a second. The old chunks of 512 also cost a third at high load. A node that waits for an entry of its own collects for only 100 ms, because it would otherwise resend.

| Not built | Why |
| --- | --- |
| A cache of decompressed keys | The library takes encoded keys, and already merges a sender's terms within a batch. |
| Skipping what the node admitted | That is five nodes' share: 2.5% of the signatures at 200 nodes. |
| The IFMA library for a producer's signature | 15 instead of 26 µs, 40 times a second. |

## Measurements

`testnet emulate` with 40 nodes on 32 cores at 3,000 tx/s, old and new alternately. Cells are thousandths of a core for each node. **The machine of the second table had no IFMA, and the first table's cost for each signature shows the same.** Large batches gain little there, and so few nodes nearly always wait for an entry.

| 5 s rounds | `5a0a640` | With deferred verification, a faster hasher, fewer early batches and statuses, and no lanes thread |
| --- | --- | --- |
| Verification | 103, 100, 93 | 77, 90, 86 |
| Data path and connections | 43, 44, 40 | 28, 33, 34 |
| p99 in seconds, without the last three rounds | 6.17, 6.06, 6.06 | 6.18, 6.08, 6.08 |

Those four changes were not separated. The next table has two changes, on different threads.

| 500 ms rounds | `a56237c` | New | Change |
| --- | --- | --- | --- |
| Verification | 101, 106, 102 | 96, 100, 104 | Deferred during the votes. This is within the noise; its gain with IFMA is not measured. |
| Data path and connections | 48, 53, 49 | 39, 41, 45 | The data path is a task of the peers' runtime, so a relay wakes one thread instead of three. |
| p99 in seconds | 1.64, 1.64, 1.69 | 1.74, 1.66, 1.65 | |

A vote can now wait for one step of the data path, which handles at most 9 batch messages. Early in a round, producers first waited 400 ms for a fuller batch. An entry then took over the retry timeout to come back, so they wait 300 ms.

## Upload

The causes follow from reading and arithmetic. A full lane is 4.2 Mbit/s.

| Cause | Change |
| --- | --- |
| The subscription limit followed the last round's mean rate, but lanes run at their full rate after a stall. | It follows the largest recent batch, at once. |
| At 200 validators, one has two terms 13% of the time, and sends 34 copies. | Producers are distinct in a large set. |
| Gateways' stripes, pulls and guests had separate limits. | One bucket covers everything, and stripes count against subscriptions. |

With full lanes, the busiest of 96 simulated nodes then sent 103 Mbit/s of payload. It is 92 since a producer at its limit passes on no stripes. Regions of 3 or fewer validators get whole batches, so a producer among 24 validators in 8 regions still sends 23 copies.
