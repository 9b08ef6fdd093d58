# One slow peer prevented a second snapshot

## Problem

A model testing faulty peers suspended a validator just after a snapshot sync, until the correct peers had pruned its next block. One faulty peer claimed to retain every block, and served one every four rounds. The validator stayed at height 85 of 220.

Each trigger of a download was off. The cost rule applies once between syncs, the survey took the minimum of the claimed `oldest_height`, and one block in 10 s was no stall.

## Options

| Option | Result |
| --- | --- |
| The median `oldest_height` | Not built. It would start a snapshot whenever only archives have the block, although they serve it quickly. That costs an index its history. |
| Compare the lag at successive snapshots | Not built. It needs two or three snapshot intervals, and a peer can let the lag shrink by one block in each. |
| Require a rate of blocks | Chosen. |

If at most half of the respondents retain the next block, blocks must arrive at 1.25 a round. The deficit accumulates, is never negative, and starts a corroborated download at 60 s. A faulty peer can therefore stretch a catch-up only to about four times the lag, plus a few minutes.

## Cost

The second snapshot starts about a minute later than without the faulty peer. A node that only an archive can serve, and that executes under 1.25 blocks a round, takes a snapshot.

## Tests

`slow_blocks_from_one_peer_do_not_prevent_a_second_snapshot` and `indexed_node_takes_blocks_from_a_minority_only_while_it_catches_up`. On seven real nodes with the faulty peer, the validator installed a second snapshot and reached the tip in 68 s (one run).
