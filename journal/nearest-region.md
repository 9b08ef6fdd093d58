# Sending to the nearest region

## Problem

A new player sent to a random node. On eight regions, the TCP handshake and the request then took 200 ms on average and up to 420 ms, and the receipt up to 140 ms more. A node that censored cost a second, after which the send used five nodes.

## Options

| Option | Assessment |
| --- | --- |
| Race random endpoints, with no regions in the list | Computed: 8 probes include the player's region in 66% of the sends, and 35 are needed for 99%. A p99 would not improve. |
| Submit to one node of each region, so that the submission is the probe | Not built. It saves the 40 ms of the probe, but entry nodes prefer their own region's lane, so a block would hold up to eight copies. |
| A structured endpoint list | Not built. The CLI's flag, its environment variable, both SDKs and the explorer's `config.json` all take lists of strings, and each would need a second form. |
| `#region=N` after a URL, and one probe for each region | Chosen. Fragments were rejected before, so no existing list changes its meaning. |

The probe has three waves. With one, 30% of the players would settle on a distant region while 30% of the nodes are down. The second wave starts after 60 ms, when a near node's answer is overdue, and leaves 9%. Their sends are slower by the time of the distant probe and of 1.5 distant round trips. A phone always starts the second wave.

A send starts at five nodes only if they share a region. Five random nodes would forward to different lanes. For the same reason, a near node that fails is not replaced by a distant one before `2D`, while another has the transaction.

## Measurement

`testnet emulate` with 40 nodes, eight regions, 0.1% loss, 500 ms rounds, 3,000 tx/s for 25 s and 100,000 accounts. One release build without LTO ran alternately with and without regions in the players' list. The 32 cores were shared with compilers, and the run had real-time priority; at most 0.6% of the packets were late. Producers and collectors were not yet chosen by sector. The times include the probe.

| List | p50 of three runs (s) | p99 (s) | Node's CPU (cores) | Bytes received for each block byte |
| --- | --- | --- | --- | --- |
| Without regions | 1.17, 1.24, 1.18 | 1.62, 1.71, 1.63 | 0.20, 0.25, 0.22 | 1.15, 1.13, 1.15 |
| With regions | 1.05, 1.03, 1.04 | 1.44, 1.37, 1.38 | 0.26, 0.27, 0.26 | 1.23, 1.24, 1.22 |

The p99 fell by 0.18 to 0.34 s. The model had predicted 0.28 s without the probe. The cost is 38% more packets, since a new player opens 12 connections instead of at most 5, and five nodes forward its transaction instead of one. Each of these 40 nodes served 250 times the players that one of 10,000 would.
