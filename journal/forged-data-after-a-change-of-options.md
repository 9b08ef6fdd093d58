# Forged blocks and index rows after a pruning node becomes an archive

## Problem

A model testing [the proof of an archive's tip](forged-blocks-below-a-snapshot.md) bypassed it twice. Each time, withdrawn validators forged blocks on a pruning node's expired tip, below its true checkpoint.

1. The node was restarted with `--archive` before it had reached the checkpoint. It had no `expired-height`, installed a true snapshot, and served the forged blocks while synced.
2. A node with `--index` installed a true snapshot, which removed the forged blocks but left their rows below a gap. As an archive, it later filled the gap and served a forged transfer of 777,123 coins as applied.

The first fix had assumed that only an archive keeps anything below a snapshot, and that a node never changes its kind.

## Fix

Every node records `expired-height`. A node with an `index/` directory needs the proof of its tip too, whether or not it runs with `--index`.

A pruning node without an index still needs none. The snapshot removes its blocks, and the proof would make its recovery depend on an archive.
Comparing the index with the chain when a gap is filled was the other option. It was not tried.

## Cost

An indexed node with such blocks no longer recovers by a snapshot alone. It exits if the proof names another block, and stays unsynced if no peer can prove its tip.

## Evidence

`pruning_node_records_its_expired_tip_and_distrusts_it_with_an_index`. In both of the tester's scripts the node now logs `snapshot_unverifiable` and stays unsynced.
The second script therefore times out in its set-up, which expects a synced node; its control without forgers syncs and passes. No other tester has tried this fix.

The tester's [further leads](unverified-blocks-were-served.md#related-defects) were real too.

## The audit

The same tester found that the audit took `allow_stale=false` for a stale read, which is fixed. Its check of the read order still ignores a 404 below `min_height`,
`/v1/prices` and `/v1/checkpoint`, and heights that a client learned from a block or a receipt.
