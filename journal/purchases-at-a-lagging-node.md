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

While two thirds of the validators are down, the rest refuse purchases that would have counted after a short pause. No node can tell that from being cut off. A node also accepts purchases in the first seconds of being cut off, before it can notice. A group that is cut off together accepts them until its dead links time out: `known_issue_isolated_group_accepts_purchases_until_its_links_time_out`.
