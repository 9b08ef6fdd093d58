# The index of a converted archive

## Problem

A model testing storage restarted a pruning node with `--archive --index`. It downloaded every block, but `first_height` stayed 41 through restarts. The history had started at the oldest state whose blocks were stored,
and grew downwards only after the loss of a partition.

## Fix

A start also adds a partition at genesis if the chain has every block below the history, and `index_retention` is unset. The follower fills that partition, and then joins the existing ones, as after damage.

## Cost and limits

It takes a restart after the download, like the repair of any gap in the index. The newer history is unavailable while the follower fills the older one, which is why a running node does not start this by itself.
The store does not record why it starts late, so an archive that drops `index_retention` also regains its old heights. Two tests had restarted without the option to observe its deletions, and now restart with a long retention.

## Evidence

`extends_the_history_to_genesis_once_the_chain_has_every_block`.
In the tester's script `first_height` fell to 1 (one run).
