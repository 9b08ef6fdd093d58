# Overload that sustained itself

## Problem

24 emulated nodes with 500 ms rounds and 30 Mbit/s uplinks carried 5,000 tx/s at a p99 of 1.8 s. After a partition of 15 s they did not recover: 25 to 50 s after the heal, the median was 12.5 s and 19% had no receipt.

Each emulated figure here is one run of a release build without LTO, on a shared machine of 32 cores. Other changes of the protocol lie between some runs.

## Where the uplink went

Means of a node at `c6037f75` in Mbit/s, with at most 0.11% late packets. HTTP is the remainder of the interface's bytes, so it includes all retransmitted payload. Receipts and refusals were not counted apart, but the partition has no receipts.

| Period | Total | Peers | Of those, forwards / pulls | HTTP | Headers | Retransmitted packets | Heights a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy | 9.3 | 4.0 | 0.3 / 0.1 | 4.6 | 0.7 | 0.3% | 2 |
| Partition | 5.0 | 1.0 | 0.9 / 0 | 3.5 | 0.6 | 0.7% | 0 |
| 10 to 25 s after the heal | 22.8 | 7.3 | 0.8 / 1.8 | 13.9 | 1.5 | 10% | 0.33 |

The HTTP threads took 0.27 of a node's 0.48 core, against 0.12 of 0.37.

## Causes and changes

| Cause | Change |
| --- | --- |
| A producer published at the lane's rate, which with 23 copies is 190 Mbit/s. Blocks named batches that were still in its queues. | It paces batches to its uplink, and flags a backlog. |
| A block's receipts leave together with the next height's votes. A slow height makes a larger block. | Responses get what peers leave of the uplink. |
| Each player repeated a refused submission every second, and replaced refused hedges. | An overload answer removes an attempt, and the delay grows with the send's age. |
| A window was freed by the execution, so two consecutive blocks shared one. | It is 1.75 times as large once the round has ended, which is within what peers already accepted. |
| After a heal, a node requested a whole backlog from one holder, and each of those timeouts doubled its estimate. | Pulls spread over holders, simultaneous timeouts count once, and a busy holder defers instead of dropping. |
| Late batches caused wide retries although no lane was full. | Duplicates in most lanes count as an overload. |
| With short rounds, a producer dropped queued entries after 1.5 s, and admission aimed at a wait of 2.5 s. | It keeps them for two retry timeouts. |
| Short of CPU, requests waited until their clients had timed out and sent again. | A submission gets 429, unparsed, while earlier calls wait. |

## Uplinks

| Build | Sent 25 s or more after the heal: p50 / p99 | Goodput until then |
| --- | --- | --- |
| `c6037f75` | 12.5 s / infinite | 2,700 tx/s |
| Only the clients' backoff | 8.9 s / infinite | 3,300 |
| Also pacing of producers and responses, the window and the refusals | 1.33 / 1.95 s | 4,800 |
| Also the changes to pulls and duplicates; 4% late packets | 1.42 / 2.44 s | 4,800 |

In those runs the uplinks fell from 100 to 30 Mbit/s after the nodes had measured them, and in the last, half of the nodes never noticed. `plans/overload.toml` has 30 Mbit/s from the start, and a partition of 20 s. With up to 9% late packets, its p99 was 2.08 s from 25 s after the heal, and 1.84 s from 25 s after a burst of 15,000 tx/s, whose goodput was 10,000. Nodes received at most 1.35 bytes for each block byte in a phase with blocks.

With 5 s rounds, the same partition left a p99 of 6.8 s. A third of the transactions then still got a 429, probably while a block's receipts were being sent. At `08969709` with the clients' backoff disabled, it left 1.60 s, as before the partition. With backoff but without the pacing of responses, it left 12.6 s, and uplinks dropped 8% of the packets.

`tests/data_path/recovery.rs` of the lanes simulates clients that never back off. Without one change at a time:

| Omitted | Measure | Without | With |
| --- | --- | --- | --- |
| Pacing of producers | p99 from 25 s after a heal; copies of an entry | 2.9 s; 1.70 | 1.05 s; 1.12 |
| Pacing of producers | Entries a second of 1,200 and 3,600 offered | 1,046 and 1,322 | 859 and 857 |
| Spreading of pulls | p99 from 25 s after a heal | 3.2 s | 1.05 s |
| The larger window | Entries a second with heights of 2 s | 1,194 | 2,163 |
| Duplicates as an overload | Copies of an entry while batches are late | 1.62 | 1.48 |
| Deferred pulls | p99 from 25 s after a heal | 1.03 s | 1.05 s |
| Longer retention | The same | 0.96 s | 1.05 s |

So pacing costs steady goodput in that model, which has no packet loss and no receipts, and the last two changes show no gain in it.

## CPU

Ten nodes shared four cores, and got about 0.3 core each. Goodput in tx/s:

| Offered | 8,000 | 16,000 | 32,000 | Then 2,000, with the backlog |
| --- | --- | --- | --- | --- |
| `c6037f75` | 4,500 | 3,400 | 1,900 | 1,200 |
| Refusals and backoff, not separated | 6,400 | 8,900 | 9,300 | 8,900 |

Heights never slowed in the first row: thread priorities had protected the votes, and the API alone collapsed. In the second, 18% of the transactions sent 20 to 30 s after the overload still had no receipt at the end. The HTTP threads were then busy, probably with the expiry proofs of the 400,000 transactions that no block had taken.

A wait alone does not show that a refusal helps. Eight nodes on two cores, beside twelve busy loops, refused 1,425 of 2,083 transactions at 20 tx/s, and one expired during its backoff. A node therefore admits 250 tx/s whatever the wait. It then refused none, though the machine was less busy in that run. A minimum queue length was rejected unmeasured: one that a stall cannot reach would take a starved node over a second.

## Few payers

Entries now try full lanes last. The least goodput in the weights' tests rose from 8.3 to 14.5 of 16 blocks.

| Variant, simulated | One new payer in each block |
| --- | --- |
| Full lanes last, unless most are full | 11.3 |
| While most are full, only among a payer's first four | 11.0 |
| Always | 14.0 |
| **And batches of at most two intervals** | 14.7 |

Flooding payers then had a turn in every lane, and a sponsor in only one, so it was refused. If all lanes are full, a payer's entries therefore spread over them. A channel keeps one lane, and so gets a smaller share than a flood.

## Wrong guesses

- Retries looked like the cause. Backoff halved the 429 responses, and the network still did not recover.
- Entries that all chose the last lane with room were blamed for expiries in small blocks. The cause was a batch that emptied the whole queue, and so had no backlog flag.
- A timeout on the wait for admission was the first design. It was replaced unmeasured, because it parses each body first and ignores waiting receipts.
- The pull delay was blamed for the slow catch-up. A trace showed it at its minimum.

## What remains

- 26,000 tx/s on 16 nodes gave a goodput of 24,900 and a p99 of 2.0 s, with 0.6% late packets. With 5.5% on a busier machine, the same build gave 15,000, and a p99 of 3.9 s from 20 s after the burst.
- After 30 s of 32,000 tx/s on ten nodes of the dev profile with four shared cores, 24% of the transactions sent 20 to 30 s later had no outcome. Each was last refused as `overloaded`, and 587,000 older sends were still repeating. A refusal precedes the parsing, so it cannot prefer a new transaction.
- A node learns that its uplink has become slower only from the traffic of peers.
