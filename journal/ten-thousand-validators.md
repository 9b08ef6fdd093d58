# What broke at 10,000 validators

## Problem

Nothing had run above 2,000 processes. A run of the reference network costs 34 core-hours a minute, which paid for one. [version-1-measurements.md](version-1-measurements.md#the-reference-network) has its results.

| Step | Size | Purpose |
| --- | --- | --- |
| Rehearsal | 160 processes on 4 machines, the full state, rate and plan | Each machine's CPU, memory and disk |
| Probe | 10,000 on 250 machines of 3 cores, a tenth of the state, 600 tx/s | Whatever depends on the number of validators |
| Comparison | 1,000 on 25 machines, the full state and rate | The fix for the probe's collapse |

The rehearsal used 0.078 cores and 248 MiB for a healthy node, so 40 fit 8 cores and 32 GiB. It left 1 GB of a 24 GB disk after one snapshot, so the real run had none. It also showed a p99 of 44 s while nodes restarted, which led to [resending.md](resending.md). A reading of the code had already led to [the empty first batch](body-dissemination.md) and to [share keys derived in advance](share-collectors.md).

## Probes were most of the packets

The probe's healthy p99 was 13.2 s, and a block took 2.2 s to commit. Validators used only 1.1 of a machine's 3 cores, and its network tunnel about as much again, since that pays for each packet.

The message counters did not show the cause, because they omit the transport's own frames. A node receives about 36 messages a second. Each of its 198 links was pinged after 4 idle seconds, which is about 50 more (computed). One machine had also made 42,000 failed dials by 20 s after the kill, those of the start-up included. Row sums were the other excess: 7.6 for each node and block, and all of them at a few collectors.

| Option | Result |
| --- | --- |
| Stretch pings and redials with the number of neighbours, and let TCP detect unacknowledged data (`c51d764`) | Chosen. Nothing changes up to 32 neighbours. A stopped process is noticed after 34 s instead of 10 s. |
| Report a row's sum only from half of the row, or after 250 ms (`5bfd045`) | Chosen. Row sums fell from 7.6 to 4.2 for each node and block. |
| Send each row sum to 4 of the 8 collectors | Not built. With 30% crashed a collector would hear 68.1% of the votes and needs 66.7% (computed). |
| Announce a batch to fewer neighbours | Not built. Announcements are now 58% of the messages, but they repair the push tree. |

Both changes ran together on the same machines, once, and without the probe's churn. Their separate gains are not known.

| | Before | After |
| --- | --- | --- |
| Commit, median | 2,208 ms | 1,262 ms |
| p99, healthy | 13.2 s | 7.8 s |
| p99, 30% killed | 12.5 s | 7.7 s |
| CPU of a machine, healthy | 2.3 cores | 1.8 cores |

## A backlog never drained

When 3,000 nodes restarted on the probe's starved machines, blocks slowed and a backlog formed. It stayed for the remaining 5 minutes, while blocks held only 0.2 to 0.4 MB. Every entry node sent all that it held to each new proposer, up to three times, and clients resent to further nodes. The busiest node received 65 to 82 MB for each block. The mechanism is inferred from that and from the code: the proposer fell silent, the next rank got the same flood, and the winning block held what little had been verified.

| Option | Result |
| --- | --- |
| A "full" flag in the stream | Not built. It cannot stop the first burst, which precedes any feedback. |
| A byte limit at each relay | Not built. One busy entry node needs half a block through one relay, so 198 such limits bound nothing. |
| A threshold that the proposer announces | Not built. The size of its updates already gives the same signal. |
| Release `1/k` of a backlog that is `k` rounds old, and double that while updates have spare capacity | Built, and it starved transactions; see below. |
| The same, with a start that doubles for each height with spare capacity (`0e5ba16`) | Chosen |

The comparison had a partition of 35 s at 3,000 tx/s, and one run of each build on the same machines. The second column is the variant that could starve.

| | Without the window | With it |
| --- | --- | --- |
| Forwarded bytes for each block after the heal, over all nodes | 47.7 MB | 10.0 MB |
| Batch bytes that a node receives for each block, and the block's size | 4.0 MB, 2.3 MB | 2.8 MB, 2.2 MB |
| p99 of transactions sent in the partition | 85 s | 55 s |
| p50 and p99 of those sent after the heal | 12.7 s, 49.5 s | 5.8 s, 32.9 s |
| p99, healthy | 6.65 s | 6.68 s |

The simulator's seed 1017 then failed. An entry's age grows with every block that it misses, so its chance of release shrank until it expired, on an otherwise idle chain. Age measures a backlog only while blocks are full or absent. With the doubling start, 20,000 schedules pass.

The window may cost something in a rush. With 12,000 tx/s for 60 s on 60 processes, two networks ran at once on one shared machine. `53750d1` had a p99 of 52 s and recovered after 50 s, and `67e4c64` had 66 s and 60 s. A second run of the latter had 61 s and 50 s. The builds also differ in the client's resending, and neither lost a transaction.

The reference run drained the same partition's backlog in about 45 s. It had more cores and the other fixes too, and the starved probe was not repeated, so the window alone is not shown to prevent that collapse.

With the window, a new transaction waited behind the whole backlog, which failed a fault schedule. [backlog.md](backlog.md) has the fix.

## Memory

See [resident-memory.md](resident-memory.md).

## Wrong guesses

- The probe was meant to have the reference run's load on each core. That ignored the tunnel, whose cost does not fall with the rate.
- With 7 new groups among 200, about two selections were expected in the reference run, and there was none. A run with 8 groups had to show it.
- Slashing took the set below 10,000, which changes the grid from 100 rows to 99 and nearly every node's neighbours. That was expected to stall a height. The median node had 306 connections for a while, and no gap between blocks exceeded 6.6 s.
