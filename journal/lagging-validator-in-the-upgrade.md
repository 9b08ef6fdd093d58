# A lagging validator in the upgrade from version 1

## Problem

A model testing the operator's tools upgraded one of four validators early, let the others prune its next block, and then upgraded two of them. The chain stayed paused.
Nodes offered no snapshot of version 1, the first one of version 2 needed the lagging validator's votes, and the old release refused its directories. A second tester found it again, because the first fixes had overlooked it.

## Fix

Peers offer their snapshots of version 1 until a later one is provable.

- **The anchor.** No history entry names a block of version 1. Its commit certificate counts within one epoch of the tip, now under the signature tag of version 1. Beyond that, the proof is the group's signature on the anchor's state, from the next header, with a key path from the requester's unexpired root. Version 1 accepted the same two proofs.
- **The message.** Release `d33159a` bans the sender of an unknown message, so that proof is a `Certification` whose summary is unused.
- **The state.** The frozen crate checks no invariants, which the true state does not need. The node compares the block ID and the recomputed state root with the anchor before it converts anything. Ticket lists are outside that root, so it also compares each with its draw's hash. Without that check a peer could choose a draw's winners on this node.
  The first version allowed lists without a draw, since nothing reads them. A model testing it added 24 MB of those, and the node kept using 870 MB. They are now refused, through a read-only accessor in the frozen crate.

## Cost and limits

A server reads one more block for each such snapshot. As under version 1, a forged snapshot is detected only once it is loaded, so only its size bounds the memory. That applies only to a proven anchor of version 1.
A lagging node of `d33159a` cannot read these snapshots, and may ban a peer that offers one.

Three cases still need [a copy of a peer's data directory](../docs/operators/upgrading.md#a-validator-that-cannot-catch-up), or an archive:

- The node is over an epoch behind, and no offered anchor's child has a state signature, which was optional. Version 1 then sent further headers, for which no message of version 2 has a field.
- An archive or indexed node has extended an expired tip. It needs a history proof of that tip, and version 1 has none.
- The node's checkpoint is above the retirement of the anchor's signer, so no key path leads to that group. That tester showed it with groups of 24 heights.

## Evidence

`lagging_node_reaches_a_tip_of_version_1_from_a_snapshot`, `anchor_of_version_1_needs_a_signature_of_bonded_signers` and `rejects_an_altered_snapshot_of_version_1`.
`known_issue_distant_anchor_of_version_1_without_a_state_signature_is_unverifiable` shows the first open case. The second is an [unprovable tip](unprovable-tip.md), and `known_issue_checkpoint_above_an_anchor_of_version_1_proves_no_snapshot` shows the third.

On real processes of both releases the tester's script resumed the chain. So did a validator five epochs behind with groups of 24 heights, an archive with an index, and a copied data directory (one run each).
