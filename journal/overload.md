# Overload

## Problem

200 processes with one core each were offered 60,000 tx/s for 35 s at `3f2d912`. About 24,000 a second were applied, and 42% had no outcome 15 s later. The report showed no refusal.

## What the run's logs showed

| Guess | Finding |
| --- | --- |
| No node answered 429. | Unknown. The SDK retries after a 429 and never reports it as `refused`, and no metric counted them. `overload_refusals_total` now does. |
| The price rose past `max_fee`. | No. Failure receipts stayed at 0.9%, as before the overload. |
| The lanes are too narrow. | No. They carry 51,000 tx/s, and the machines were already at 7.4 of 8 cores with 30,000. |
| Windows stall. | Yes. Blocks alternated between about 195,000 and 95,000 receipts. |

A producer's window is one share of a block, and is freed when the producer has executed that block. If that is `L` after the seal, the lanes carry `1 - L / 2R` of their rate: 70% at 3 s. That is useful backpressure from the CPU, so it stays. The fault was that it did not reach the clients. A node admitted up to 65,536 transactions until its entries had waited a round, decided that only once in each block, and verified each signature before refusing.

The virtual network of `crates/protocol/lanes/tests` reproduces this with a late execution. 40 nodes get 143% of a block's capacity for 40 s, each entry at five nodes, and then 57%. All figures are simulated.

| | No admission control | Backlog limit |
| --- | --- | --- |
| Goodput, as a part of full blocks | 66% | 68% |
| Copies of an entry in blocks | 1.00 | 1.00 |
| Bytes forwarded for each final byte | 9.5 | 2.7 |
| p99 of admitted entries, to the seal | Not final at the end | 10.4 s |
| p99 of entries sent 10 to 15 s after the overload | Not final at the end | 5.3 s |

So duplicates in blocks were not the cause either. The old rule lies between the two columns, and was not run in this test. The model has no CPU, so it cannot show what the saved forwarding and verification give back to execution.

## Options

| Option | Result |
| --- | --- |
| Refuse everything while entries are late, decided more often | Not built. All nodes stop and start together, and the lanes idle for the feedback delay. |
| A fixed number of pending entries | Not built. The right number differs by a factor of 1,000 between 10 and 10,000 nodes, and between a busy node and others. |
| **Limit the backlog to what the lanes took in 2.5 s** | It needs no message and no knowledge of the capacity. |
| Free the window at the commit certificate | Not built. Larger blocks would only lengthen execution on a saturated core. |

On 200 processes at `65aa26d`, 60,000 tx/s then gave a goodput of 37,000, with refusals. That commit also has a faster ledger.

## When verification is the bottleneck

40 emulated nodes with slow signature checks were offered 20,000 tx/s. The lanes never looked full, two of three runs had no 429, and nodes received 2.2 to 3.1 bytes for each block byte. Entries came back late, and their retries added to the work. A node now also counts as overloaded while its verifications take over one network delay. In the virtual network, at 1.8 times what nodes can verify, goodput is then 90% of that with 1.02 copies. The emulated run was not repeated.

## Floods

One limit for all would let a flood take the players' allowance. At 10,000 nodes a flooding account rarely has two entries at one node, so the node counts each sender's bytes in the lanes, and only while they are full. 1,000 accounts flood with transactions of a purchase's size, in 5 MiB blocks:

| A sender is heavy from | Players refused, of 1,000 |
| --- | --- |
| 4 KiB in a period | 158 |
| A 16,384th of the lanes' capacity | 0 to 4 |

Two mistakes on the way:

- Served entries were first classified when the limit was computed. One large transaction makes its sender heavy, so the light class never got credit and stayed at its minimum. The test passed, and only its p99 of 5.5 s looked too good.
- An entry first left the backlog when any batch held it, also one that no block has to include.

A single account fills only one lane, so no limit applies. It could instead fill a node's pending set, which now keeps a reserve for light accounts.

## What remains

- An attacker with more than 16,384 funded accounts is a crowd of players, and shares their limit. So is one that keeps the lanes full and meanwhile submits entries whose balance it then spends. The price of space rises against both.
- `testnet emulate` with 8 nodes could not reproduce the overload on a shared machine: the clients and the API threads collapsed first, and blocks were nearly empty.
