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

## Three remaining cases

That fix still left the upgrade deadlocked in these cases:

- No offered anchor's child has a state signature, which was optional. Its author found that by reading.
- The node's checkpoint is above the retirement of the anchor's signer, so no key path leads to that group. A model testing the fix showed it with groups of 24 heights.
- The only provable snapshot has the last height of version 1. Its anchor has version 2, which selected the wrong format, so peers did not offer it.

A peer now certifies the first signed descendant of the anchor, or else one of its newest states. The node fetches the headers between them with ordinary block requests, and follows their parent IDs. A new message for headers was not needed. Following the key log backwards was rejected, because it would accept a signature of a group that may have unbonded.

In the third case the node selects the old format only if the snapshot starts with a header of version 1 whose ID is the anchor's parent ID. Selecting it by the version byte would have let any peer choose the format that is verified only after loading. My first attempt read beyond the preamble, which an existing test caught.

**Cost.** The search adds a survey, and one request for each header. A false offer can make a node whose tip has version 1 fetch up to 65,536 headers. A server keeps the few headers that it has read until it restarts.

An anchor without any signed descendant still has no proof, as under version 1, so the node takes the older snapshot. Only a peer that has itself just installed the newer one lacks both that snapshot and the earlier blocks.

## A pause at the first block of version 2

A model testing that fix showed that the third case still deadlocked. It killed a validator at the first block of version 2, before that block's state certificate. My test had passed only because it gave the node the server's own checkpoint.

The snapshot after the migration made peers delete their older snapshot of version 1. The newer one had the uncertified block as its anchor, and the migrated one had no anchor. Peers now keep their snapshots of version 1, and so the blocks above them, until a certificate of version 2 proves some snapshot.

That alone was not enough, because a response holds two offers, which were the two newest. Without such a certificate, the second offer is now the older snapshot of version 1. Deleting nothing without a certificate was rejected, because it has no bound.

**Cost.** A peer can keep one more snapshot and its blocks until it writes its next snapshot.

## Evidence

`lagging_node_reaches_a_tip_of_version_1_from_a_snapshot`, `anchor_of_version_1_needs_a_signature_of_bonded_signers` and `rejects_an_altered_snapshot_of_version_1`.
The three cases have `later_state_signature_proves_a_distant_anchor_of_version_1`, `checkpoint_above_an_anchor_of_version_1_proves_its_snapshot` and `lagging_node_installs_a_snapshot_of_the_last_height_of_version_1`, whose node trusts only genesis. The pause has `lagging_node_reaches_an_uncertified_first_block_of_version_2`.

On real processes of both releases the tester's script resumed the chain. So did a validator five epochs behind with groups of 24 heights, an archive with an index, and a copied data directory (one run each).
With a checkpoint 51 heights above the anchor, the chain was still paused after 70 s, and with the search it resumed within 15 s (one run each).
After a pause at the first block of version 2, the tester's script now resumes the chain, with a lagging and with an empty data directory (one run each).
