# Extending an expired tip

## Problem

A validator whose tip was older than the evidence period followed any quorum of that tip's validators, so that a chain could resume after a pause of any length. A model testing safety let three of four validators
withdraw their bonds and continue the fourth's old tip. With default options that node reported their blocks as final, and banned its true seeds.

No signature tells the two cases apart: all of the old validators may have left, and then their keys cost nothing. The node needs information from outside.

## Fix

A node whose tip has expired exchanges no consensus message except statuses and block requests, until one of these holds:

- An unexpired checkpoint lies above its tip.
- Its operator has run `confirm-checkpoint`.
- On a devnet or testnet, its checkpoint URLs have stopped at or above its tip. At first [every URL counted](restart-after-a-reported-pause.md).

To consensus this is a partition, which it already tolerates, so no voting rule changed. The replica's thread reads the clock itself, since a machine that wakes from a long suspension could otherwise accept a block before the sync thread notices.

| Option | Why not |
| --- | --- |
| Refuse to start | It misses a running node that was cut off. And in a real pause, operators read the checkpoint that they confirm from a running node. |
| Block the executor | The replica would already have accepted the forged block, and voted for it. |

## Cost and limits

- After a pause of over 7 days, a validator waits for its operator. It used to resume unaided.
- Below an unexpired checkpoint, old validators can still supply blocks that the node executes before it detects the fork and exits. It [serves none of them](unverified-blocks-were-served.md).

## Evidence

`validator_extends_an_expired_tip_only_with_a_checkpoint_or_a_confirmation` and `extends_an_expired_tip_only_if_its_url_has_stopped_there_too`, and on real processes
`validator_with_an_expired_tip_accepts_blocks_only_with_a_checkpoint_url`.

The tester's script failed in its set-up, because its forgers ran the fixed program and refused their own expired tips. In a copy whose forgers run the previous release, the victim stayed at its old height,
neither synced nor voting. The stored devnets of versions 1 and 2 produced new blocks by their URLs with the nodes' clocks 30 days ahead.
