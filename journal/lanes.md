# Lanes: the mempool and dissemination

## Problem

One proposer collected, verified and pushed every transaction, over links that were idle for most of a round. With delay and loss on packets, 192 processes had a p99 of 17.2 s at 1% loss, and received 3.5 bytes for each block byte; see [packet-emulation.md](packet-emulation.md). [lane-proposals.md](lane-proposals.md) covers the consensus side of the replacement, and [lanes-review.md](lanes-review.md) the faults that a review found in it.

## Decisions

**Links.** The mesh could have been a subset of the grid, which needs no further connections. At 200 validators a node then has about 3 grid peers in its own region, too few for a tree. Hash rings over positions give 16 regional and 8 global peers. They are symmetric, and a join moves at most 24 meshes.

**Regions are declared.** Measured regions need no configuration, but every node must agree on the gateways, and the grid's rows need regions in the state anyway. Declaring none turned out to cost little at moderate load: on 200 processes the p99 at 12,000 tx/s is 7.17 s instead of 6.60 s.

**Three roots decode, not all ten gateways.** At 200 validators each node is a gateway of 3.2 lanes. An exchange among all gateways computes to 300 messages a second and 1.4 bytes for each block byte. Three roots compute to 1.2, and measured 1.20 to 1.23.

**Five of ten stripes.** With 30% faulty gateways, a threshold of six fails in 15% of regions and five in 4.7%. Each stripe is signed, which is smaller than a signed list of ten hashes. Batches of up to 10 kB go whole, so the ordinary load hardly uses the code.

**A producer's window is one share of a block.** A window of 1.5 shares lets a correct producer publish beyond the point up to which entry nodes trust a batch, so they would resend under overload.

**A failed batch is verified again after each block.** Whether a signer exists depends on the node's height. A permanent verdict would let a producer make one batch valid at some correct nodes and invalid at others.

## Failures and wrong guesses

| Symptom | Cause | Change, and its gain alone |
| --- | --- | --- |
| Simulated seed 4489 stalled for over 140 s | After an outage all response-time estimates were at their cap, so the lowest ID got every pull. | Holders take turns. |
| No recovery 80 s after 2 Mbit/s uplinks; forwarding was 70% of the bytes | Five entry nodes each retried on 1, 4 and 8 paths. Expiring queued messages did not help. | A retry budget that successes refill. Simulated: 48 entries late after 30 s, then 0. On 200 processes the p99 is 6.3 s from 30 s on. |
| In that simulation blocks hold 2.06 copies of each entry | Producers cannot see each other's batches. | Choosing a retry's lane by height gave 2.16, and no gain in goodput under overload. Narrowing retries at high latency gave 2.10. Neither was kept. |
| A validator's own entry waited behind its clients' backlog | One queue at the entry node | Its own entries go first. |
| Peak upload of 189 Mbit/s at 30,000 tx/s | 28 subscriptions at any rate, also at a producer | A limit that follows the lanes' rate: 117 and 129 Mbit/s in two runs. Full lanes still peak at 208. |
| p99 of 16.9 s while 1,000 accounts flood | An equal share among 1,000 senders is less than the busiest honest accounts send. Their p99 was 27.6 s. | Transactions of up to 128 bytes are a class of their own: 6.75 s. The review's changes landed between the two runs. |

Verifying several lanes' batches together was built later; see [data-path-cost.md](data-path-cost.md). A signature costs about 15 µs in batches of 75 and 8 µs in large ones, so waiting 100 ms would save an estimated 8% of a node's CPU, and nothing with short rounds.

## Simulated dissemination

At `2700204`, with 100 Mbit/s uplinks and no TCP.

| Validators | p99 until 96% of correct nodes hold a batch | Bytes for each block byte |
| --- | --- | --- |
| 200, whole batches | 0.31 s | 1.04 |
| 200, stripes | 0.32 s | 1.17 |
| 200, 30% withhold and take every subscription | 0.77 s | 1.09 |
| 10,000, the same | 0.69 s | 1.04 |

## Old against new

`91268a1` and `3f2d912` alternately, three times each: `testnet emulate` with 32 nodes on 32 cores, 1 s rounds and 3,000 tx/s. Cells are the p99 in seconds. The old path's last phase inherits its backlog. The commits also differ in their clients, which now ask five nodes. The host was contended in the first two new runs and the second old one.

| Phase | Old | Lanes |
| --- | --- | --- |
| Healthy | 4.20, 4.03, 4.41 | 2.26, 2.25, 2.19 |
| 1% loss | ∞, 38.9, 43.0 | 2.78, 2.48, 2.51 |
| 30% killed | ∞, ∞, ∞ | 3.01, 2.94, 2.75 |
| Healthy CPU, cores | 0.12 to 0.14 | 0.25 to 0.29 |

## Runs across machines

[benchmarks.md](../docs/benchmarks.md) has the method. p99 in seconds, for 1,000 processes with 5 s rounds:

| Commit | Processes on 8 cores | Healthy | Killed | Restart | Censoring | Commit to executed, median |
| --- | --- | --- | --- | --- | --- | --- |
| `c6bc667` | 40 | 8.57 | 8.86 | 11.8 | 11.0 | 1.6 s: the state was copied for each block |
| `1542ca6` | 40 | 7.53 | 8.04 | 9.04 | 8.94 | 0.96 s: copy on write, executed during the votes |
| `be233b9` | 20 | 6.47 | 7.13 | 6.70 | 8.67 | 0.06 s |
| `3f2d912` | 20 | 6.45 | 7.16 | 7.10 | 9.49 | 0.02 s |

All processes of a machine execute at the same moment. The third row has both twice the cores and a faster ledger, and no run separates the two.

With 500 ms rounds:

| Commit | Processes; on 8 cores | Load machines | Healthy | Killed | Restart | Censoring | Random lies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1542ca6` | 1,000; 40 | 4 of 8 cores | 3.70 | 4.13 | | | |
| `ba2abd0` | 1,000; 20 | 4 of 4 | 2.26 | 3.56 | 3.23 | 5.09 | 3.93 |
| `3f2d912` | 1,000; 20 | 4 of 4 | 2.71 | 6.16 | 48.9 | ∞ | ∞ |
| `3f2d912` | 1,000; 20 | 12 of 4 | 2.12 | 3.09 | 2.83 | 3.76 | 3.81 |
| `ba2abd0` | 2,000; 40 | 4 of 4 | 7.99 | 11.4 | | | |
| `3f2d912` | 2,000; 40 | 12 of 4 | 3.17 | 3.80 | | | |

In the third row one load machine fell behind and never recovered; the other three had a p99 of 3.9 to 4.0 s over the whole run. The p99 of the send lag was 4.7 s there, 1.8 s in the fifth row and 0.1 s in the fourth. Read the send lag before trusting a run.

At 30,000 tx/s the generator's replay held up its sends for 2.3 s at the p99, and the latency was 9.57 s. Generating requests ahead gave 1.4 s and 8.63 s. Execution, on one thread that shares a core with verification, is now the largest stage.
