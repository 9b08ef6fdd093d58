# Draining a backlog

Lanes replaced this design; see [lane-proposals.md](lane-proposals.md).

## Problem

`dervanta faults --schedule partition-liars --seed 3912008121 --nodes 100 --rate 3000 --wan` requires a receipt for a new transaction within 30 s of the heal. It failed at `13a285c`, on a machine with 32 cores that other jobs overloaded.

| Commit | Load average | Resume | p50, p99 |
| --- | --- | --- | --- |
| `13a285c` | About 110 | Over 30 s | 41.7 s, 71.6 s |
| `13a285c`, at the same time as the next row | Up to 260 | Over 30 s | 40.4 s, 73.3 s |
| `53750d1`, which has no [forward window](ten-thousand-validators.md#a-backlog-never-drained) | Up to 260 | 24.4 s | 31.1 s, 56.2 s |
| `13a285c`, at the same time as the next row | Up to 170 | 18.8 s | 31.5 s, 66.6 s |
| `13a285c` with the window always open | Up to 170 | 12.1 s | 19.7 s, 59.0 s |

The same code then ran on a fixed number of cores, once each.

| Cores | Resume | Transactions in each block after the heal | Result |
| --- | --- | --- | --- |
| 20 | 12.0 s | 22,000 to 43,000 | Passed |
| 10 | 14.1 s | 13,000 to 28,000 | Passed |
| 8 | 17.2 s | 8,000 to 22,000, and one empty block | The next transaction had no receipt after 60 s |

A block holds 55,000, and 15,000 arrive in a round. With 10 cores no core was idle, and the profile was flat: signatures, execution and transport. So the small blocks came from the machine. The fault of the design was what a slow drain did to a new transaction: it waited for all of it.

## A deterministic measurement

Runs on real processes differ too much to rank variants, so `dervanta-simulate study backlog` was added. It has delays and uplinks, but no CPU time. It showed two independent causes.

1. **An entry node released its transactions in order of age.** After a pause of 150 s, new ones had a p99 of 51 s although every block was nearly full.
2. **Full blocks lost to the next rank.** Ten copies of a full update exceed the uplink, as [body-dissemination.md](body-dissemination.md) had found. The body came late, and rank 1 replaced 4.2 MB with the 2.1 MB that it may adopt, 1.5 s later.

## Options

Simulated with 100 validators and seeds 0 to 2, in seconds. Each cell has the p99 of the backlog, the p99 of the transactions from the next 30 s, and the mean time to drain. The rush is 5 MB a round for 60 s.

| Order of release | Subscribers under load | Pause of 35 s | Pause of 150 s | Pause, slow hosts | Rush |
| --- | --- | --- | --- | --- | --- |
| All at once | 10 | 48 / 14.1 / 15 | 192 / 61 / 66 | 56 / 23.9 / 23 | 82 / 59 / 57 |
| Oldest first (before) | 10 | 40 / 13.5 / 14 | 154 / 51 / 55 | 40 / 21.9 / 25 | 51 / 44 / 46 |
| Oldest first | 6 | 39 / 13.5 / 14 | 154 / 49 / 53 | 40 / 19.8 / 25 | 30 / 19 / 20 |
| Oldest first | 5 | 39 / 13.5 / 14 | 153 / 49 / 51 | 40 / 17.2 / 19 | 29 / 19 / 20 |
| Recent and oldest alternate | 10 | 41 / 6.6 / 14 | 155 / 8.3 / 60 | 45 / 22.8 / 30 | 55 / 9.3 / 46 |
| Recent and oldest alternate | 6 | 41 / 6.1 / 14 | 154 / 6.8 / 55 | 42 / 12.0 / 25 | 34 / 8.2 / 20 |
| All recent ones first | 6 | 43 / 6.1 / 14 | 156 / 6.9 / 55 | 45 / 8.0 / 26 | 49 / 7.0 / 20 |
| **Recent and oldest alternate** (`1d19239`) | **5** (`af9a650`) | 40 / 6.1 / 14 | 154 / 6.8 / 55 | 43 / 11.7 / 25 | 35 / 9.1 / 20 |

A transaction is recent for two rounds. With 30% equivocating after the short pause, the figures went from 44 / 21.5 / 17 to 41 / 7.2 / 15.

- The order fixes the latency of new transactions, and costs the backlog of a rush 6 s at p99. Putting all recent ones first costs it 19 s, because they then fill the blocks.
- The narrow tree fixes the drain of a rush. It applies if the parent block is over 45% full or over two rounds old.
- Without the window one proposer received up to 32 MB at a height, against 9.8 MB with it.

### The tree at a larger size

The short pause with 1,000 simulated validators and seeds 0 and 1. The times are those of the three large blocks after the heal.

| Variant under load | Timestamp to commit at one node |
| --- | --- |
| 10 subscribers | 1.4 to 2.5 s |
| **5 subscribers** | 0.9 to 1.9 s |
| 10, and three times the wait for a push | 0.8 to 2.0 s |
| 10, and the empty first batch announced to 5 | 1.0 to 2.2 s |
| Both | 0.8 to 1.8 s |
| Announced to 4, and four times the wait | 0.8 to 1.8 s |
| 10, and updates of a tenth of a block | 0.9 to 1.7 s, with smaller blocks and a drain of 29 s instead of 19 s |

None is clearly better than the limit of 5, and a longer wait would also prolong what a withholding relay costs (reasoning). With 1,500 validators and a steady 4 MB a round, the mean block was 2.6 MB with 10 subscribers, 3.7 MB with 6 and 4.2 MB with 5.

The limit has a cost where the wide tree would have sufficed. With 1,000 validators and blocks of 2 or 3 MB, the mean commit comes 6 to 30 ms later. With 30% crashed it comes 60 to 70 ms later at 2 MB, and 100 to 570 ms sooner at 3 MB.

## Real machines

1,000 processes on 25 machines of 8 cores, with the reference state, 3,000 tx/s, a DKG in progress and a partition of 35 s. Each row is one run on the same machines, in seconds. The middle three also had an item table that [delayed some blocks](resident-memory.md#widening-delayed-blocks).

| Build | Backlog, p50 / p99 | After the heal, p50 / p99 | p50 of those sent 5 to 15 s, and 15 to 25 s, after it |
| --- | --- | --- | --- |
| `b0cc6c9` | 34.9 / 50.0 | 5.5 / 30.1 | 17.9, 11.7 |
| `819160c` | 39.4 / 60.1 | 5.7 / 33.5 | 13.0, 6.3 |
| With the corrected order below, and no heap trimming | 37.0 / 53.4 | 5.4 / 25.8 | 8.8, 6.7 |
| The same, with all recent ones first | 40.1 / 61.5 | 5.2 / 21.5 | 6.1, 6.0 |
| **`7233b56`** | 38.6 / 57.8 | 5.3 / 28.9 | 11.0, 5.9 |

This is a trade, and far less of a gain than simulated. The typical new transaction waits 40 to 50% less while the backlog drains, the backlog's p99 is 8 s worse, and the p99 of new transactions hardly moves. Blocks held 2 to 3.5 MB in every run: with 40 processes on 8 cores, execution ends 2.2 s after the timestamp, which leaves the next stream half a round. Reasoning: clients resend old transactions to further nodes, where they count as recent, and a new one that misses two blocks joins the end of the old ones.

The order was kept, because without it the time to resume grows with the length of the pause. The narrow tree shows no gain on these machines. At 7,000 tx/s, which they cannot sustain, `b0cc6c9` and `819160c` both had a median commit of 2.03 s.

## The schedule

Three alternating runs of `b0cc6c9` and `af9a650` on an idle machine are in [version-1-measurements.md](version-1-measurements.md#one-large-machine). The resume times with 32 cores were 26.8, 5.1 and 17.6 s before, and 4.5, 5.0 and 4.8 s after. With 9 cores the old code missed the limit twice and the new code never, but every run ended with transactions still waiting. One run of the new code then timed out on a later transaction. On 8 cores of another machine, `819160c` resumed after 18.7, 10.8 and 7.6 s, and the first of those runs failed for waiting transactions.

## Wrong guesses

- The window was blamed for the small blocks, and one candidate fix was to carry it over to the next rank. In the simulator the window is better than none in every column but one drain time, and no carry-over was built.
- `1d19239` sent recent transactions newest first even without a backlog, which reversed a listing and its cancellation on an idle chain. It also always began with a recent one, so a node that released one entry never sent an old one. A review found both, and no test had. The order now changes only if an old entry exists, and starts from a random side.
- A simulated rush of 50 validators was meant to test the subscriber limit. It passed with either limit, so a direct test replaced it.

## What remains

- One or two transactions in 3,500 miss the last large block, because their node releases them after several full updates. The drain time counts them.
- No order helps a network that cannot execute the offered load.
- The first block of a rush follows a small parent, so it still has the wide tree.
