# Body dissemination

Lanes replaced this design; see [lane-proposals.md](lane-proposals.md).

## Problem

A proposer publishes a batch every 400 ms, about 80 kB at 3,000 tx/s. The last one is on the critical path: nobody signs the block until it has arrived and is verified. Every node pays for each byte and each message, and 30% of the relays may be faulty.

## Options

All three were built.

| Design | Path | Commit |
| --- | --- | --- |
| Pull | Each holder announces a batch to 8 neighbours, which request it. A hop costs three one-way delays. | `4d940e6` |
| Pull, then push (chosen) | A node subscribes to the peer that served its first pull. A hop then costs one delay. | `28e0caa` |
| Coded push | One Reed-Solomon chunk for each row of the grid, with a Merkle path to a signed root. It goes to 2 or 3 holders in that row, along the row, and down the columns. Pull is the repair path. | `1aba92f`, reverted by `5c53157` |

The code is the most redundant one within twice the block's bytes: 18 of 31 chunks at 1,000 nodes, and 6 of 10 at 100. All nodes of a column get the same chunks, so a column with too many faulty members has to pull.

## Real processes

1,000 processes on 25 8-core machines, `--wan`, 3,000 tx/s, the reference state, one 45 s run each. Times are means from the block's timestamp.

| Design | Verified body, ms | Commit certificate, ms | Received for each block, MB |
| --- | --- | --- | --- |
| Pull | 487 | 1,060 | 1.087 |
| Pull, then push | 275 | 840 | 1.202 |
| Pull, then push, 30% killed in mid-run | 231 | 1,110 | |

The two push designs ran alternately on the same setup, three 35 s runs each, with blocks of 1.03 MB. The builds were the coded change and its parent before a rebase, so they lack on-chain DKGs and have the pull timeout of 1 s. Latency is from submission to finality.

| Design | p50, ms | p99, ms | Mean cores | Received for each block, MB | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Pull, then push | 4,054 to 4,089 | 6,530 to 6,565 | 0.057 | 1.13 to 1.16 | 218 |
| Coded | 4,053 to 4,143 | 6,513 to 6,609 | 0.065 to 0.068 | 2.02 to 2.03 | 228 |
| Coded, 30% `drop-relay`, one run, blocks of 0.82 MB | 4,776 | 11,639 | 0.057 | 1.21 | |

Latency is the same, and coded push costs 16% more CPU and 77% more bytes. The table has no `drop-relay` run of the tree to compare with.

## Simulated

`dervanta-simulate study bodies`, seed 0, with the model of [simulator.md](../docs/testing/simulator.md#studies). Pull is the chosen design with subscriptions disabled by a local patch. Bytes and messages are those that one node receives for one block; catch-up by final blocks is not counted. *Silent* nodes neither announce nor send batches, and *withholding* nodes announce them and send none. Pull and coded push have the pull timeout of 1 s, and the chosen design has that of 500 ms (see below).

`--validators 1000`, 3 blocks of 1.04 MB:

| 30% are | Design | Body, mean / p99 ms | Commit, mean ms | MB | Messages |
| --- | --- | --- | --- | --- | --- |
| Correct | Pull | 592 / 897 | 1,108 | 1.04 | 123 |
| | Pull, then push | 212 / 436 | 717 | 1.13 | 115 |
| | Coded | 205 / 255 | 711 | 2.02 | 489 |
| Crashed | Pull | 518 / 841 | 1,416 | 1.04 | 119 |
| | Pull, then push | 214 / 609 | 1,092 | 1.13 | 119 |
| | Coded | 255 / 395 | 1,104 | 1.48 | 390 |
| Silent | Pull | 687 / 1,151 | 1,200 | 0.92 | 86 |
| | Pull, then push | 276 / 596 | 880 | 1.13 | 96 |
| | Coded | 291 / 798 | 790 | 1.31 | 318 |
| Withholding | Pull | 1,516 / 3,468 | 2,112 | 1.02 | 109 |
| | Pull, then push | 359 / 1,053 | 959 | 1.16 | 121 |
| | Coded | 321 / 1,721 | 791 | 1.42 | 364 |

`--validators 100 --heights 10`, blocks of 1.04 MB:

| 30% are | Design | Body, mean / p99 ms | Commit, mean ms | MB | Messages |
| --- | --- | --- | --- | --- | --- |
| Correct | Pull | 407 / 709 | 890 | 1.03 | 123 |
| | Pull, then push | 166 / 462 | 629 | 1.05 | 113 |
| | Coded | 204 / 278 | 675 | 1.94 | 227 |
| Crashed | Pull | 383 / 668 | 1,184 | 1.03 | 114 |
| | Pull, then push | 175 / 558 | 934 | 1.04 | 102 |
| | Coded | 272 / 752 | 1,051 | 1.44 | 197 |
| Silent | Pull | 513 / 950 | 994 | 1.03 | 89 |
| | Pull, then push | 180 / 500 | 720 | 1.05 | 81 |
| | Coded | 392 / 1,100 | 806 | 1.45 | 152 |
| Withholding | Pull | 1,174 / 2,900 | 1,746 | 1.00 | 113 |
| | Pull, then push | 189 / 711 | 724 | 1.05 | 115 |
| | Coded | 435 / 1,909 | 795 | 1.44 | 183 |

At the reference load with 1,000 correct nodes, both push designs commit at the same time, and coded push needs 1.8 times the bytes and 4.3 times the messages. It commits 90 to 170 ms sooner when relays misbehave. Reasoning: its chunk count grows with the square root of the network, so at 10,000 nodes it needs three times as many messages again, while the tree's cost for a node is constant.

## Weaknesses that the study found

**Withholding holders (fixed).** A node waited two network delays for each holder that it asked, and that recurs at every hop. Simulated at 1,000 nodes:

| Variant | Heights | Commit, correct, ms | Commit, withholding, ms | MB, correct |
| --- | --- | --- | --- | --- |
| Timeout of 1 s | 3 | 739 | 1,571 | 1.16 |
| Timeout of 500 ms (chosen) | 3 | 717 | 959 | 1.13 |
| Timeout of 1 s | 2 | 735 | 1,277 | 1.14 |
| Timeout of 1 s; subscribe while other pulls are in flight | 2 | 814 | 1,049 | 1.31 |

**Full blocks (since [fixed](backlog.md) by a lower limit under load).** The tree does not sustain blocks of 4 MB. Computed: an update then has up to 512 KiB, and 10 copies of it take 419 ms of a 100 Mbit/s uplink in each 400 ms. Simulated with `--megabytes 4 --heights 5`, 100 correct nodes:

| Design | Mean block, MB | Body, mean / p99 ms | Commit, mean / p99 ms | Received, MB |
| --- | --- | --- | --- | --- |
| Pull, then push | 3.34 | 616 / 1,676 | 1,087 / 2,070 | 4.51 |
| The same, at most 6 subscribers | 4.14 | 793 / 1,339 | 1,269 / 1,607 | 4.48 |
| Coded | 4.15 | 245 / 322 | 720 / 815 | 7.75 |

With 6 subscribers the blocks are full. At 1 MB and 1,000 nodes, that limit raises the p99 of the body from 444 to 683 ms and the mean commit from 722 to 746 ms (2 heights), so it stays at 10. Coded push spreads the load evenly, and is the better design for a network that runs near the block limit.

## The tree at 2,000 and 10,000 validators

On 2,000 real processes, 9 of a block's 13 batches were still pulled, and the body took 269 ms after the header. A node subscribes only once it has no pull in flight. A stream's first batches hold the backlog of about 1.5 s, and reach the deepest nodes after the next update has been signed, so those nodes always had a pull in flight.

Simulated with `study bodies --heights 2`, seed 0 and blocks of 1.04 MB. Two heights are a small sample: differences of 30 ms are within what a change of the tree's shape causes.

| Variant | Validators | Body, mean / p99 ms | Commit, mean ms | Received, MB |
| --- | --- | --- | --- | --- |
| Before | 2,000 | 314 / 659 | 831 | 1.17 |
| Subscribe after the first pull, with others in flight | 2,000 | 647 / 1,127 | 1,195 | 1.41 |
| Shorter intervals before the seal | 2,000 | 272 / 643 | 789 | 1.16 |
| Open the stream with an empty batch | 2,000 | 238 / 369 | 768 | 1.06 |
| Empty batch, and subscribe with others in flight | 2,000 | 243 / 432 | 775 | 1.08 |
| Empty batch and shorter intervals (chosen) | 2,000 | 242 / 401 | 767 | 1.06 |
| Before | 10,000 | 342 / 679 | 875 | 1.17 |
| Empty batch | 10,000 | 334 / 504 | 879 | 1.06 |
| Empty batch and shorter intervals (chosen) | 10,000 | 291 / 436 | 838 | 1.06 |

The first guess, to subscribe earlier, was the worst: the tree then forms while uplinks are full of the backlog, and every batch in flight arrives twice. The empty batch travels while the first transactions are still being forwarded. It does not help full blocks: with `--megabytes 4` and 400 validators the mean block stays at 3.3 MB.

Timeouts for holders, simulated at 2,000 validators with 30% withholding, 3 heights and the empty batch. Seed 0 also has the shorter intervals. The last column has 400 correct validators and blocks of 2 MB.

| Timeout | Commit, seed 0, ms | Commit, seed 1, ms | Correct nodes' body, p99 ms |
| --- | --- | --- | --- |
| 500 ms | 1,263 | 922 | 361 |
| 333 ms | 881 | 897 | 577 |
| 500 ms, and 125 ms for a holder that has timed out before (chosen) | 931 | 915 | 361 |
| 333 ms, and 125 ms | 869 | 915 | 622 |

333 ms is close to the longest round trip, so it slows a correct network.

The count of timeouts is cleared when the holder is the first to answer a request. Reasoning: correct neighbours are sometimes late too, 125 ms is less than many round trips, and a count that only grew would in the end make most pulls go to two holders. A faulty holder gains nothing by it, since it can already answer just before the timeout. The runs above are too short to show either effect.

Every stream opens with the same empty batch. Reasoning: if a rank stops after that, nodes already hold the next rank's, and its tree forms from the pulls of its first transactions.
