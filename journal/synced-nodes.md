# When a node's state is current

The limit on the age of the newest block is now at least 15 s; see [short-round-defaults.md](short-round-defaults.md).

## Problem

A node that has just restarted, or is cut off, holds a final but old state. It must not serve that as the current one, and it cannot ask anybody whom it trusts.

## Options

The comparison is reasoning, written after the rule was built. Nothing was measured.

| A node is synced if | Result |
| --- | --- |
| Its height equals its peers' | Peers can lie, and both sides of a partition agree with their own peers. |
| Its newest block's timestamp is recent | A wall clock that is behind hides a stall. A quick restart counts the replayed block, although newer ones may be final. |
| Its newest block arrived recently | Every old block of a catch-up has just arrived. |
| Both are recent, and the block is from after the node's start | Chosen |

`becomes_stale_by_either_clock` and `is_synced_only_after_a_block_from_after_the_start` test the cases of the second and third rows.

## Consequences

- The limit is three round intervals, so an answer of a synced node can be that old. A client that needs more passes `min_height`.
- No node is synced during a pause, so reads need `allow_stale` then.
- Blocks, beacons, winners and receipts never change, so any node serves them. A node that is not synced answers `not_synced` in place of a refusal that its lag could have caused.
