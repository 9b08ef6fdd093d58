# Standby lanes

## Problem

The state names the 8 producers in advance. Pausing them, and each successor, gave 32 nodes at 1,500 tx/s a p50 of 28 s and an infinite p99 at `cd89f561`. The only other path was a proposer's own batch of 128 KiB. The goal is 3,000 tx/s while an attacker disables any 100 validators 2 s after choosing them.

## Options

Only the last was built. The figures of the others are computed.

| Option | Result |
| --- | --- |
| Replace producers faster | With 5 s rounds the beacon reveals a sample 4 s before its block, so the attacker always comes first. |
| 32 lanes while terms end early | 32 is below the attacker's 100. Each lane costs every node up to 8 messages a second, so a node's 181 would double. It remains a candidate for capacity alone. |
| More than 100 public lanes | Every message names the tip of each term: 3 kB for 256 lanes. If they are dormant until needed, 74 faulty ones can all start at once. |
| Private proposers announce themselves, and their own batches grow | Each height would wait 1 s for entries, and then for a body of up to 1.3 MB that spreads by request, hop by hop. Competing proposers would each send one. |
| **Private producers with terms of about 1.5 s** | The batches use the existing trees, windows, inclusion rule and evidence, and overlap with the votes. Any proposer can name them. |

A term's lane was one byte below 8, which is also a valid LEB128 integer. Lane `8 + v` therefore needed no new header format. The ledger never sees a ticket, which only limits what nodes relay.

A ticket first signed the height and no beacon, so that nodes at different heights could all verify it. Grinding keys seemed harmless, but [was not](roles-safety-review.md), so it now also signs its epoch's randomness.

Account transactions no longer go to proposers, and proposers no longer [wait for them](silent-lanes-with-short-rounds.md). Restart fences still take that path, since a validator without a final fence could sign a standby term twice.

## Results

32 emulated nodes in eight regions at 3,000 tx/s, on 32 shared cores. The attacker pauses each scheduled producer at its first batch, for 60 s. The control pauses 8 random nodes. Each row is one run.

| Commit | Round | Control p99 | p50 / p99 | Applied | Bytes received for each block byte |
| --- | --- | --- | --- | --- | --- |
| `ed399e11` | 5 s | 6.9 s | 4.5 / 7.5 s | 98.9% | 1.35 |
| `ed399e11` | 500 ms | 4.5 s | 3.0 / 6.2 s | 98.9% | 1.55 |
| `5e71733f` | 500 ms | 5.0 s | 2.5 / 4.3 s | 98.9% | 1.57 |

The goals are 12 s and 5 s. In the second row a height took 1.4 s, and over a third of the batches' bytes were pulled, probably because paused nodes still count as gateways. The third also has collectors that replace silent ones.

In `dervanta-simulate study latency --minority chosen-producers`, the attacker also pauses standby producers. With 100 validators and seed 0 at `5e71733f`, the simulated p99 is 3.1 s with 500 ms rounds and 6.3 s with 5 s rounds. If half of the 30% censor instead, it is 3.9 s and 8.7 s.

Killing 4 of 14 nodes at 12,000 tx/s had given an infinite p99 in two of four runs. At `ed399e11` it gave 2.9 s with resets. Silent crashes gave an infinite p99 once, with 1.6% unanswered and heights of 1.7 s, and 3.0 s once. Three silent runs at `5e71733f` gave 2.8 to 2.9 s. The bad run's records were lost, but another emulation of 32 nodes had shared its cores. A shortage of CPU gives that symptom: the same plan left none unanswered on 32 cores, 1.6% on 10 and 13% on 6, in one run each. Nodes had last answered those with `overloaded` or `draw_closed`, and over 40% of the packets were late. On 10 cores, only 86% of the purchases sent 2 to 3 s before a close counted, while most sends got a 429.

With producers and proposers paused, 32 nodes had a p99 of 5.4 s at 3,000 tx/s. Paused gateways and new connections were the suspects, and the logs show another cause. The eight silent terms end together, so about every 11 s the attacker replaced 6 to 8 of its 9 victims at once. A quorum is 22 of the 23 running nodes, and the released ones needed 1.2 to 2.7 s to catch up. The height at each of the four replacements took 2.6 to 4.1 s, and all others at most 1.6 s. The simulator gives 5.2 and 5.8 s with 25 validators.

## What failed

- **Tickets for only the usual duration of a height.** The simulator showed no problem. On real processes a slow height left gaps of up to 4.6 s without a term. The next term then got the whole backlog on new TCP connections, which slowed the next height. Blocks held each transaction about twice. Tickets now continue for 8 network delays, and the first retry after a standby term takes one lane. Together that cut the block bytes by a fifth, and the p50 from 3.4 to 3.0 s.
- **Renewing standby terms.** A heartbeat renewed them like scheduled ones, after which the old ID could be named again from its first batch. The simulator found that.
- **Sending to one's own standby term.** A node that was four heights behind published its heartbeat in a term that nobody accepted, and considered it covered.
- **Counting a paced producer as silent.** With small blocks one batch uses a lane's rate for seconds. Standby terms then opened in an overload, and goodput fell.
- **Blaming retries for the CPU time of a simulation without lane messages.** Requests are limited to 24 for each holder. The profile showed the scan of all missing batches and their holders in each poll, which now skips the holders at that limit. That helped little: the test went from about 80 s to 63 to 73 s on a busy machine.

## Limits

- Faulty validators can open standby terms in a healthy network: about 1.2 for each height of 500 ms, each with up to 640 KiB. Entry nodes try them last.
- If all 8 producers censor and none falls silent, only entry nodes notice. With few entry nodes, the first ticket then takes long.
