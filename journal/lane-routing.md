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
