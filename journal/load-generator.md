# Load generator and history checker

## Keeping the success rate high with late outcomes

Outcomes arrive seconds after their requests. At 12,000 tx/s that leaves tens of thousands of
requests in flight, possibly over only 100 items.

| Option | Assessment |
|---|---|
| Choose from the last final state | Reasoning: every request for a busy item but the first of its block fails. Not built. |
| Execute requests speculatively | Reasoning: batches go to different nodes and can be reordered, so dependent requests fail in chains, and created IDs are unknown. Not built. |
| Reserve what a request in flight uses | Chosen. An item leaves its pool until a block changes it. An empty pool falls back from purchase to listing to mint, so the supply grows to fit the rate. |

Measured in virtual time (5 s rounds, outcomes 1.8 to 6.8 s late), with the workload tests:

| Accounts | Items | tx/s | Length | Tickets / items / other | Success |
|---|---|---|---|---|---|
| 10,000 | 20,000 | 300 | 60 s | 60.5 / 29.2 / 10.2% | 98.8% |
| 100 | 100 | 300 | 5 s | 60.7 / 27.0 / 12.3% | 99.5% |
| 100 | 0 | 1,000 | 20 s | 60.9 / 29.2 / 10.0% | 99.3% |
| 100 | 100 | 12,000 | 15 s | 60.2 / 29.3 / 10.5% | 99.5% |
| 100 | 100 | 300 | 20 s, second run | 59.6 / 29.7 / 10.7% | 98.7% |
| 100 | 100 | 300 | 100 s, paused for 60 s | 60.1 / 29.2 / 10.7% | 99.4% |

The cost is that one item trades at most once in a block, apart from deliberate races.

A release build offered 12,000 tx/s for 15 s to four API servers behind a single sequencer (no
consensus) on a shared 32-core machine. It got all 180,000 receipts, 99.4% of them successes, and used
21 s of CPU and 394 MiB, including the setup and the checks.

## Comparing reads with a moving chain

The chain advances during the checks, so reads state different heights. All of this is reasoning.

| Option | Assessment |
|---|---|
| Stop the replay and read at one height | The API serves only current state. |
| Keep every version of every record | Memory grows with each write. |
| Keep an undo log of 256 blocks | Chosen. A read is compared as soon as the replay has its height. A verified read older than the log fails the run as incomplete. |

Reading every changed record with a proof takes one request each, so the reads are a sample of 3,000
for each table. The replay also recomputes the three table roots and compares them with the
certified ones, which covers all records with one request. The model therefore shares the Merkle
tree and the encoding with the node; execution and sampling stay independent.

## Infinite latency in JSON

JSON has no infinity. Omitting transactions without a receipt hides a stall, and a large sentinel
looks like a measurement. An infinite percentile is `null`, which a script has to handle explicitly.
