# A lagging node accepted purchases that it did not deliver

## How it showed

A model testing slow disks froze the data volume of one of seven validators. That node answered `pending` to all 80 purchases, while it reported `synced: false`. Up to 40 of them reached a block after their draw had closed, and paid a fee.

## Cause

Admission checked only that the node's clock was not behind its tip. A node that lags routes by the terms of its old tip.

## Fix

Refusing at every node that is not synced would also refuse purchases in a pause of the whole chain, and those count. The diagnosis therefore [decides](../docs/spec/ledger.md#purchases-at-a-lagging-node) whether the chain may be advancing without the node, and admission follows that for 5 s.

The median height of the neighbours was not enough. With 198 neighbours, each reports about once in 100 s. The recent statuses alone were not enough either, because faulty neighbours can send most of them, and would make every node refuse in a pause. They count only at a node that holds a commit certificate or is catching up. Rows are sorted by region, so a region that is cut off keeps half of its neighbours; the row and the column are counted separately.

## Tests

`node_with_a_stalled_disk_refuses_purchases`, `nodes_that_are_cut_off_from_a_quorum_refuse_purchases` and `both_sides_of_a_partition_without_a_quorum_accept_purchases_that_count` in the simulator, and the tests in `delivery.rs` of the diagnosis.

## Cost and limits

While two thirds of the validators are down, the rest refuse purchases that would have counted after a short pause. No node can tell that from being cut off. A node also accepts purchases in the first seconds of being cut off, before it can notice.

## A group that is cut off together

The author of the fix above found that such a group accepted purchases until its links timed out, because its members still reported to each other. That took up to 34 s.

A node now counts the distinct members of its row and of its column that have sent a status, in four periods from 8 to 64 s. It refuses if a count is below what a third of the line would give. That needs no further message and no closed link.

| Option that was rejected | Reason |
| --- | --- |
| The transport's last receive time | At 10,000 validators an idle link is pinged every 28 s, which is later than the first two periods. |
| Asking a sample of neighbours | Every slow height would then add messages at all validators. |
| Refusing until enough have reported | A column yields about one status a second, so every slow height would start with refusals everywhere. |

`finds_an_isolated_group_before_its_links_time_out` is the former expected failure. `few_nodes_refuse_in_a_pause_and_most_of_an_isolated_region` draws the statuses of 10,000 validators from a seed. Both are unit tests: a line has a statistical count only in a large set, which was not partitioned on processes.

**Cost.** In that model, up to 2% of the nodes refuse during a slow height, and up to 10% while the links to 30% of the validators are dead and still open. Congestion that delays most statuses by 8 s also causes refusals. The client then uses another node.

**Limit.** One status a second cannot tell a quarter from a third quickly. `known_issue_some_nodes_of_an_isolated_quarter_accept_purchases` shows that.

## Short lines are no samples

A model testing the count of senders cut off 5 of 16 validators for a minute. Four of them accepted purchases until the close, which then failed for a fee. Their links had closed, so no wait would have helped.

**Cause.** Each rule judges a row or a column. With 16 validators a column has two members, and any three of a row's eight pass as a third of the set. The simulator's tests have 7 validators in one row, where the rule is exact.

**Fix.** Up to 100 validators, a node also counts its links to the whole set, and refuses while the others are a quorum. That is exact, and needs no message: at least 60% of such a set are primary aggregators, which keep a link to every possible collector. The test is `small_set_refuses_exactly_if_the_unlinked_validators_are_a_quorum`.

**Cost.** In a pause with half of 100 validators down, some nodes that are no aggregators lack links, and refuse. I estimate 3% of all.

## Above 100 validators

By the tester's computation for random groups with closed links, 5% of a fifth of 200 never refused, and 35% of nearly a third of 1,000. No rule on a node's own lines can fix that: a group of 28 among 200 can be one node's whole row and column.

I compared two fixes in a model of the grid, with 1,000 random groups for each cell and 100 at 10,000. One requires 1.5 standard deviations more than a third of each line. In the other, a node that has lost half of a line sends its links to its neighbours, and each counts the validators that it reaches in two hops. The table has the percentage of a group's nodes that accept.

| Validators, group | Before | Margin | Two hops |
| --- | --- | --- | --- |
| 200, 30% | 36.7 | 0.4 | 0 |
| 200, 33% | 45.4 | 0.2 | 0.2 |
| 200, 50% | 91.7 | 16.1 | 85.0 |
| 200, 70% | 100 | 85.7 | 100 |
| 1,000, 33% | 35.8 | 0.6 | 0 |
| 1,000, 50% | 96.4 | 50.2 | 92.4 |
| 10,000, 33% | 25 | 0 | 0 |
| 10,000, 45% | 99 | 62 | 33 |
| 10,000, 50% | 100 | 94 | 99 |

The margin would refuse purchases in every slow height with 30% down, so I built the count. It uses the existing link report, which earlier releases ignore unless they have asked. Asking only the column, my earlier plan, is not exact: it sees a quarter of a random half. The 0.2% come from neighbours that keep half of both lines, send nothing, and count as fully linked.

The tests are `minority_with_a_whole_row_and_column_refuses_while_its_reports_are_current` and `random_minority_refuses_and_most_of_a_larger_group_accepts`.

On 200 processes of one machine, a random 60 were cut off. After 20, 40 and 60 s, 14, 15 and 16 of them accepted a purchase before the fix, and none after it. After 10 s, 20 and 27 did. In an even partition, 81 to 89 of 100 accepted before, and 75 to 79 after it.

**Cost.** A node that has lost half of a line in a slow height sends up to 12 small messages a second. With a random 55% of a large set down, most of the others now refuse.

**Limit.** The count needs closed links, which takes up to 34 s, and then a report, which takes up to 16.5 s at 10,000. Some delay is unavoidable: until a timeout passes, a node that is cut off sees what it would see in a pause, and in a pause it must accept.

## Refusals in a pause

The same tester split 48 validators evenly. Between 14 and 18 refused a purchase at some time, against 6 or 7 before the count of senders. Nothing was lost. The unit test's model had assumed one status in each `D`, while a stalled node sends 0.75 to random neighbours.

With the true rate, 10, 24 and 28 of the model's 200 nodes refuse, above its bounds of 4, 20 and 20. Using that rate in the rule gave 9, 23 and 26, and found an isolated region at 191 nodes instead of 199, so I dropped it: a refusal costs a client another endpoint, and a wrong acceptance a fee. `known_issue_some_nodes_refuse_purchases_in_a_pause` keeps the bounds.

## Observers

A model that checked clients' records cut off an observer together with one of seven validators, or with another observer. The validator refused purchases, but the observer accepted all 24, which failed for a fee. Its only rule was to have a connected source, and it always found that one.

In a stall, an observer tries random validators as sources. It now refuses if those that did not connect are a quorum of those that it has tried. That needs no message, and is exact once it has tried a small set. A required number of connected validators, the simpler proposal, would pass any site with four. The test is `observer_refuses_purchases_only_if_a_quorum_is_beyond_its_partition`.

**Cost and limit.** An observer that can dial only its seeds refuses purchases in a pause. In a large set the sample has 10 to 40 validators, so an observer that is cut off with nearly a third of them still accepts at times.
