# Single nodes admitted a burst that the others refused

`usual_latency_returns_within_30_s_after_a_burst` failed for a model that changed the membership rules. Its change was not the cause: as a study, the test missed its bound with about one seed in six. The network had accepted up to 90% of a burst of three times its capacity.

**Cause.** A trace of each node's admission limit showed two leaks.

- Refused bytes counted toward the 4 KiB from which a light sender uses the heavy class. What it got there then waited as light, so the heavy class was free again at each update.
- A node can see at most half of the lanes full for seconds of an overload. It then ended its limit, or restored the senders' allowances, which have no common bound. Every client that the other nodes had refused reached it, and its backlog grew from 0.1 to 2 MB.

**Fix.** Only accepted bytes count. Once light senders have filled the lanes, that state and the limit last for a further period, and for up to three more while the node's own backlog stays full. The bound keeps a few accounts from prolonging it.

These are simulated runs of that test's phases: 24 validators at 125 millicores, 500 ms rounds, and 12,000 tx/s for 15 s. A run fails if its p99 from 30 s after the burst exceeds 1.5 times the usual one.

| Rules | Failed seeds | p99 in the burst |
| --- | --- | --- |
| Before | 1 of 6 | 23 to 40 s |
| The simulator's clients mark their retries | 2 of 10 | Not compared |
| Only accepted bytes count | 3 of 12 | 18 to 48 s |
| That, and no allowances while the backlog stays full | 3 of 12 | 17 to 44 s |
| That first rule, and one further period | 1 of 12 | 16 to 37 s |
| **All three** | 0 of 24, of which 12 were new seeds | 16 to 23 s |

With all three, the p99 was below 1.6 s from 20 s after the burst. I first blamed the changed state roots, wrongly: the figures are identical without them.

**Tests.** `refused_transactions_of_a_light_sender_do_not_open_the_heavy_class` and `burst_leaks_through_no_node_that_sees_few_full_lanes`.

**Cost.** After an overload of light senders, they can lack their allowances for up to four periods, which is 20 s by default. Nothing ran on real processes, or with more than 24 validators.
