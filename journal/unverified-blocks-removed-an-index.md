# Unverified blocks removed a true partition of the index

A model reading the index suspected this, and another reproduced it. A pruning node lost its data directory except `index/`, and followed a second chain from its expired genesis toward a true checkpoint. It moved its true history to the quarantine.

**Cause.** [The comparison of the index with the chain](withheld-ranges-after-a-second-fault.md) took the chain's block for true, even above `expired-height`.

**Fix.** While the differing block is unverified, the index neither removes nor appends anything. It also drops its replay, which may have executed forged blocks. Before a removal it compares again, because a snapshot can replace the block and clear `expired-height` between the two reads.

Treating that block's ID as unknown would have been wrong: the index appends above a block that it cannot compare.

**Cost.** An index whose own rows are forged waits until the node reaches its checkpoint. If that takes over 8,192 heights, a pruning node rebuilds its history only from its oldest snapshot.

**Test.** `quarantines_no_partition_until_the_differing_block_is_verified`.
