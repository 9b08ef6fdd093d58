# The choice of a lane, and retries

## Problem

500 processes with 500 ms rounds had a p99 of 5.7 to 7.2 s while 30% censored, at `65aa26d`. An earlier run had 3.8 s. No node refused anything. A node received 22 batches for each block instead of 33, and a censor publishes only idle batches, so about four of the eight producers were censors. Every entry node kept sending half of its first attempts to them.

## Options

`dervanta-simulate study latency` with 48 validators, 30 heights of 500 ms and 30% censors. Means over seeds 1 to 5, simulated.

| | Mean receipt time | p99 | Block size |
| --- | --- | --- | --- |
| Retry after 1 s, on 2 and then 4 lanes | 1.55 s | 2.98 s | 142 kB |
| Retry after 700 ms | 1.46 s | 2.62 s | 148 kB |
| That, on 3 and then 8 lanes | 1.44 s | 2.59 s | 168 kB |
| **700 ms, and a lane that missed an entry goes last** | 1.29 s | 2.47 s | 139 kB |
| That, on 3 and then 8 lanes | 1.32 s | 2.53 s | 154 kB |

The evidence is each node's own. Avoiding the lanes that look empty to everybody would teach quiet nodes too, but a censor that pads its batches could then attract all first attempts.

Long rounds keep the timeout of 1 s, because their producers and verifications wait for more entries.

The retry budget rose from 64 to 256 KiB, and a success pays for 6 copies instead of 4. By arithmetic, one third attempt for a request of 50 transactions used up half of the old budget, after which retries took one path. This was not measured by itself. The recovery from slow uplinks now forwards 3 bytes for each final byte instead of 2.

## The nearest producer

The first attempt went to a producer in the node's own region, if there was one. 100 validators, 20 heights, one seed, before the changes above:

| Mean / p99 | Healthy | 30% censor |
| --- | --- | --- |
| **By sender** | 1.01 / 1.37 s | 1.75 / 3.43 s |
| Own region first | 0.96 / 1.33 s | 1.78 / 3.55 s |

The model gave 0.14 s for this together with regional trees. The 40 ms were not kept: a third of the regions have no producer, which bounds the gain at the p99. A game whose players are in one region would also load one lane, and a producer that declares that region would get all of their first attempts.

## One producer in each sector

With a producer in every region, the nearest one pays. Both sides below sample by sector, so the figures are the gain of the preference alone.

| | By sender | Own region first |
| --- | --- | --- |
| Simulated, healthy: mean / p99 | 1.01 / 1.37 s | 0.97 / 1.33 s |
| Simulated, 30% censor | 1.29 / 2.43 s | 1.25 / 2.35 s |
| Simulated, 30% crashed | 1.57 / 2.56 s | 1.53 / 2.48 s |
| Emulated: p50 / p99 | 1.18 / 1.63 s | 1.14 / 1.60 s |
| Emulated, from admission to a verified batch | 174 / 417 ms | 88 / 309 ms |

The simulations are means over seeds 1 to 3, with 128 validators and 30 heights of 500 ms. The emulations are one run each, with 32 nodes in eight regions at 3,000 tx/s, on 32 shared cores, shortly before `ed399e11`. A model had predicted 60 to 80 ms. The entry node sees its batch 86 ms earlier, but the batch must still cross to the proposer.

- **Load.** A payer's hash and the lane's average load decide whether it stays regional, so the nodes of a region agree. That signal is about 300 ms late: a step to three lanes' worth in one region left 5.1% duplicates. Each node therefore also watches its own rate.
- **Long rounds keep the order by sender.** There the gain is under 1%, and the start of a flood on one lane made two tests of fair admission fail.
- **The first timeout stays at 700 ms.** The 350 ms of the model are barely above the measured p99, on regions of only four nodes.
- **A slow lane** used to be tried again as soon as it published an entry, however late. It now has to publish one in time.
- The second attempt takes 3 lanes instead of 2. Five entry nodes of one region all fail together, and 30% censors hold the first four lanes with probability 0.8%, against 2.7% for three (computed).

## Why `forwarding` was three times its roofline

The report inferred that stage from which transactions missed a block: the longest lead at which over half still missed. It gave 600 ms at 10,080 validators, against a roofline of 200 ms. Nodes now measure the time from admission to a verified batch.

In the emulation by sender above, the inferred p50 was 460 ms and the direct one 174 ms, against a roofline of 146 ms. So the lanes were near their roofline at that size. The inferred figure also holds the client's hop and admission, and the way to a proposer in another region. It is also a maximum over buckets of 20 ms, so sparse data raises it: it read 520 ms at a tenth of the load, where the direct figure was 168 ms, and 1,140 ms at 10,080 validators. The other 290 ms were not divided further, and the direct figure has not been measured at full size.
