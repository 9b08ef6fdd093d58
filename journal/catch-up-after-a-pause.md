# Catching up after a pause

## Problem

If an attacker replaces most of its victims at once, the quorum needs the released nodes, which took 1.2 to 2.7 s to vote again.

## Causes

| Cause | Change |
| --- | --- |
| Only a status showed that a peer was ahead, and each node sends one to a single neighbour every 250 ms. | Any message of a later height from a neighbour is a claim. |
| The node dropped the queued messages of the height in progress, and then waited for a repair. | It keeps each neighbour's two newest heights. |
| It waited two network delays before it fetched the last block. | Not if it has fetched the parent. |
| A request to a newly paused source took 1 to 2 s to time out. | It takes 333 ms or three median latencies, if a later request has been answered or at most three are open. |
| It dropped standby tickets above its tip, and none is sent twice. Its proposals were then incomplete, which led to two notarizations and a second view. | It keeps 16 for each neighbour. |

## Numbers

The simulated p99 in seconds, with 25 validators, 500 ms rounds, paused producers and proposers, and the seeds 0 to 11. The first four changes were not measured apart.

| Build | Lowest | Median | Highest | Seeds above 5 s |
| --- | --- | --- | --- | --- |
| `9d59d59c` | 3.9 | 4.9 | 6.8 | 5 |
| The first four changes | 3.0 | 3.9 | 5.1 | 1 |
| Also the tickets | 3.2 | 3.7 | 4.5 | 0 |

## What failed

The first timeout rule applied to peers that had not just answered. Victims are paused at different moments, so a peer that had just answered still cost 1 s. On a downlink of 0.24 Mbit/s it also caused 1.68 times the traffic.

## What remains

One emulation on an idle machine with 32 cores, after `19513c56`, had a p99 of **8.4 s**: 24 nodes, 7 victims, 3,000 tx/s and 0.25% late packets. The quorum there is all 17 running nodes, so each height waits for the slowest. The run's logs were not kept, so that explanation is unconfirmed. All 3,655 closing purchases counted.
