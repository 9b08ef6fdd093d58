# Where the time goes at 10,000 validators after the congestion fixes

## Question

The [previous run](where-the-time-goes-after-the-speed-work.md) stalled for up to 55 s after each fault. Do the [fixes](stall-under-chosen-victims-at-10000.md#fixes), which ran only among 960 validators, end those stalls at 10,000? And what is the latency there with 30% killed, and at 6,000 tx/s? 960 validators stall only under an artificial limit, so they cannot answer that.

**Blocks kept coming after every fault, but these hosts had no CPU time to spare at 3,000 tx/s, so no backlog drained.** Every target of latency is missed. Neither run had a violation or an unexpected exit, and the final check of receipts completed.

## Set-up

There was one run each of `plans/full-size-500ms.toml` and `plans/full-size-5s.toml`, with `c0742fa6` and the network of the previous run. **The hosts were an older EPYC without AVX-512** (family 25, model 1), which I could not choose. A transaction cost them 47 µs instead of 21, and 4 to 8% of their time was stolen instead of 14 to 21%. So the runs are not side by side. They also stayed near 66,000 TCP segments a second or below, under the limit that sustained the earlier stall, and so **do not prove that the fixes alone ended it.**

## Duration and limit

The limit is 0.98 s with 500 ms rounds and 5.44 s with 5 s rounds. A p99 is infinite if over 1% got no receipt.

| Rounds, phase | p50 / p99, s | Target | Expired | Receipts a second | Longest gap, s | Hosts idle |
| --- | --- | --- | --- | --- | --- | --- |
| 500 ms, 300 tx/s | 1.41 / 1.92 | | 0 | 298 | 0.7 | 45% |
| 1,000 tx/s | 1.68 / 2.44 | | 0 | 950 | 1.3 | 35% |
| 3,000 tx/s | 3.26 / **8.44** | 1.95 | 0.1% | 2,789 | 1.8 | 8% |
| 30% killed | 3.11 / **8.37** | 3 | 0.1% | 3,073 | 3.6 | 24% |
| They return | 10.5 / infinite | | 15% | 1,967 | 4.0 | 4% |
| 6,000 tx/s | 19.6 / **infinite** | 3 | 34% | 3,187 | 3.0 | 6% |
| 3,000 tx/s again | 11.2 / infinite | | 21% | 2,515 | 3.7 | 8% |
| Public roles paused | 24.8 / **infinite** | 5 | 19% | 1,923 | 5.9 | 12% |
| 5 s, 1,000 tx/s | 4.05 / 6.56 | | 0 | 456, at the launch | 5.3 | 57% |
| 3,000 tx/s | 5.73 / **9.45** | 6.5 | 0 | 2,759 | 6.0 | 18% |
| 12,000 tx/s | 24.9 / infinite | | 32% | 3,479 | 6.4 | 4% |
| The same with 30% killed | infinite | | 58% | 3,251 | 7.6 | 12% |
| 3,000 tx/s, still 30% down | 8.7 / infinite | | 12% | 4,363 | 6.9 | 21% |
| They return, a tenth with empty disks | 16.1 / infinite | | 14% | 2,457 | 7.6 | 2% |
| 45 s after an even partition of 15 s | 21.2 / infinite | | 12% | 2,702 | 14.6 | 8% |

The previous run's gaps were 55 s with paused roles, 28 s with the crash in a burst, and 31 s at the return. Of the killed validators that kept their disks, over 99% voted again within the run, after 30 and 49 s in the median. One slow host paused no victims.

In the 15 s of the burst, 13,015 purchases failed with `draw_not_open`, and paid a fee. The record does not tell whether their draws had sold out or reached their close time. In the backlogs of both runs, 1,366 more failed with `close_time_passed`.

## When the validators finished

Milliseconds from the block's timestamp until 50% / 90% / 99% / the last of the validators, in the median height. The last ones at 3,000 tx/s finished only during the later faults.

| Stage | 500 ms, 300 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| Header | 109 / 160 / 247 / 722 | 129 / 204 / 513 / 40,155 | 121 / 190 / 277 / 48,789 |
| Block verified | 122 / 178 / 245 / 614 | 162 / 352 / 563 / 877 | 227 / 409 / 865 / 1,377 |
| Prepare certificate | 320 / 367 / 501 / 2,521 | 631 / 761 / 4,878 / 32,039 | 1,123 / 1,270 / 1,443 / 50,030 |
| Commit certificate | 510 / 559 / 695 / 2,521 | 978 / 1,077 / 8,513 / 60,801 | 1,753 / 1,855 / 2,219 / 83,809 |
| Executed | 522 / 573 / 901 / 3,188 | 1,030 / 1,472 / 10,899 / 62,594 | 1,914 / 2,397 / 5,911 / 113,517 |
| State certificate | 658 / 692 / 933 / 3,188 | 1,281 / 1,470 / 7,341 / 52,371 | 2,125 / 2,399 / 5,234 / 85,229 |

## What they did meanwhile

Means for one validator and one height, in ms. Threads overlap, so only the replica's rows add up to the height.

| | 500 ms, 300 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| A height lasted | 646 | 1,259 | 5,029 |
| All threads running | 42 | 181 | 639 |
| Of that, sending and receiving | 11 | 24 | 94 |
| On disk, in fsyncs | 18 | 48 | 73 |
| The replica running | 16 | 20 | 36 |
| The replica waiting for a core | 69 | 205 | 394 |
| The replica waiting for messages, other threads or the round's end | 560 | 1,034 | 4,599 |

The fit over the short rounds gives 34 ms for a height and 47 µs for a transaction. **The last were last because of their machines:** at 3,000 tx/s, the tenth of the hosts with most stolen time held 43 to 54% of the slowest 10%, and 76 to 100% of the slowest 1%.

## What stands in the way

- **Signatures.** With 500 ms rounds and 3,000 tx/s, verification takes 94 of a height's 181 ms, or 27 µs for each transaction. A validator used 0.144 core, and had about 0.15. That capacity of about 3,000 tx/s leaves nothing with which to drain a backlog, or to restart 3,000 validators beside the others.
- **The protocol's own path.** At 300 tx/s, with hosts that are half idle, the p99 is 1.92 s. The target of 1.95 s therefore leaves no time for transactions.
- The [other obstacles](where-the-time-goes-after-the-speed-work.md#what-stands-in-the-way) are unchanged.

I had expected the congestion to be the limit again. On these hosts it was the CPU, and admission refused the excess instead of stalling.
