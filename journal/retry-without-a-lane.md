# A retry that finds no lane

Two tests of the simulator failed at `801f7291`, although they have one shard. That commit makes a row sum a byte longer, which probably changed their schedules. Both failures also showed a weakness of the earlier code or test.

## A transaction expired under paused producers

`receipts_arrive_in_time_without_share_collectors_and_producers` lost one transaction. All eight producers were paused at 8.0 s:

| Time | Event |
| --- | --- |
| 8.70 s | A node accepts the transaction, and sends it to a paused producer. |
| 9.35 s | The last lane counts as silent. |
| 9.40 s | The retry finds no live lane, and goes to another paused producer. The next is due at 10.1 s. |
| By 9.45 s | A standby term is live. |
| 10.0 s | The node is paused for the rest of the run, [with the only copy](only-copy-at-a-paused-node.md). |

A node already routed an entry again when a lane appeared, but only if its first attempt had found none. Now any attempt counts. Such a retry uses the retry budget, so the end of an outage causes no larger burst.

| Simulated, 40 validators, 500 ms rounds | Seeds with an expired transaction |
| --- | --- |
| Before `801f7291` | 1 of 12 |
| After it | 2 of 12 |
| With the fix | 0 of 16 |

The test is unchanged. The fix has not run on machines.

## A liar split no view

`receipts_arrive_within_7_s_on_short_rounds_while_30_percent_split_views` also checks that each liar has an effect. `late-body` split 1 to 4 views in each of 12 seeds before the commit, and 0 to 5 after it, with none in two. The p99 was at most 5.7 s before and 5.3 s after. The test now runs seed 1 beside seed 0. Each must meet the same limit, and one of them must have a split view.
