# Consensus for short rounds

## Problem

With 5 s rounds, four idle seconds hide every dial, and a slow view change is a small part of a player's wait. With 500 ms rounds a height follows the previous one at once, so each step counts about twice in the time to a receipt.

## Steps

Simulated: 128 validators, eight regions, 500 ms rounds, 60 heights, one seed, correct entry nodes, no CPU time or TCP. Cells are the p99 in seconds from submission to state certificate.

| After | Healthy | 30% crashed | `censor` | `split-view` |
| --- | --- | --- | --- | --- |
| Beacon during execution, `15821f3` | 1.95 | 3.10 | | 11.3 |
| Fast end of a split view, `7f764c2` | | | | 4.83 |
| Regional rows, `30a1041` | 1.57 | 2.63 | 3.15 | 3.24 |

An earlier commit with another genesis, and so other collectors and ranks, gave 1.84, 3.15, 4.29 and 16.8 for the first row. Differences of 0.1 s are therefore noise.

**Roles for an epoch** (`3902ecf`). The simulator has no dials, so this has no figure; the model's is 0.4 s. Independent collectors for each group would give a validator about 470 links at 1,000 validators with 200 groups. All groups of a class therefore rank validators alike, and share collectors. The seed is the epoch's number and ranks validator IDs, so there is nothing to grind. The price is that primaries are known in advance; backups still come from the beacon. At 1,000 processes the busiest collectors held 999 connections, against a median of 130.

**Bounded retries** (`3902ecf`). Retries used to double their recipients twice, at voters and at aggregators, so a stall multiplied the row sums by 16. Backups now take turns, and the computed factor is 4.

**Execution during the votes** (`2a50eb6`). With packet-level emulation, the median time from commit to executed state was 180 to 250 ms before (32 nodes, 5 s rounds, 3,000 tx/s, a loaded machine), and 2 ms after (16 nodes, 500 ms rounds, 1,000 tx/s). The runs are not comparable beyond showing that the step has left the path. It runs at a lower priority than the votes, and now starts at rank 0's proposal instead of the notarization. With blocks of 12 MB it outlasts the votes, so the block log's write overlaps with its remainder.

**Beacon during execution.** Members always sent the share on the commit certificate, but collectors and relays deferred it until they had executed. The simulator executes within 20 ms, so it shows no gain. The step matters when execution outlasts the votes.

**Split views.** Two notarizations shortened the timer to four delays, and a prepare certificate without a commit certificate then cost four more. Now the timer is one delay, and the grace period is dropped after a split. A needless skip costs one repeat of the block. A node that sees both notarizations sends them to the vote collectors, because a faulty share collector can show one to only a few validators.

**Regional rows** gain 0.38 s healthy and 0.47 s crashed; the model says 0.44 and 0.56. The state sorts the positions themselves, so bitmaps, relays and next-epoch links needed no change. Regions are stored with each set: with live regions, a validator that knows its position could declare the region in which that position is a gateway.

## On real processes

`6b9b783`, packet-level emulation on one shared machine, 16 nodes, 500 ms rounds, 1,000 tx/s, 30 s phases, one run:

| Phase | Receipt p50 / p99, s | Timestamp to commit p50, ms | To state certificate, ms |
| --- | --- | --- | --- |
| Healthy | 1.22 / 1.66 | 462 | 543 |
| 4 of 16 killed | 1.52 / 2.30 | 567 | 705 |
| They restart, and vote after 3.5 to 4.1 s | 1.32 / 1.86 | 495 | 600 |
| Invalid votes and shares, with 26% late packets | 1.81 / 3.00 | 658 | 812 |

Three runs at 3,000 tx/s, with 16 and 32 nodes, collapsed. The machine's load average was 107 to 268 on 32 cores, and 15 to 30% of packets were late. In the 16-node run commits stayed at 550 ms while 12% of transactions expired, so those were delayed before they reached a lane. These runs do not separate starvation from a defect.

[latency-steps.md](latency-steps.md) measures each step alone, and [split-views.md](split-views.md) replaces the timers of a split view.

## Not built

- **Bisection for invalid votes and shares.** An aggregator now serves an epoch and remembers its bans, so it pays for a row's single checks once and not at every height. Liars that take turns can still cost about 0.1 s for each vote at 10,000 validators (computed).
