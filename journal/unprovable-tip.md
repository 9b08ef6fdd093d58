# A new archive cannot pass another archive's gap

Open. A model testing upgrades started a node with `--archive`, and one with `--index`, on a chain older than the evidence period whose only archive had a gap. Each executed the blocks up to the gap, and stayed at height 40 of 719. Without those options it synced in 1 s.

**Cause.** Such a node [needs a proof of its tip](forged-blocks-below-a-snapshot.md) before it takes a snapshot, or forged blocks would outlive that snapshot. The proof needs the history records of the gap, which no node has. A sole archive that executes a block above its expired tip, and then loses its source, should stop in the same way; no run has shown that.

**No fix was attempted.** Undoing the rule would bring back a wrong answer in place of an error. The finder suggests moving the records above `expired-height` aside when no proof arrives, and then taking the snapshot.

The test is `known_issue_unprovable_tip_prevents_every_snapshot`.
