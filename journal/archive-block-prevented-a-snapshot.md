# One block from an archive made a node refuse a snapshot

A model testing the core found this gap in [an attempted fix](snapshot-below-unverified-logs.md). A needed validator lost its snapshots on an old chain. Its blocks started at 1409, and its peers offered the snapshot of 1000. An archive supplied the first blocks and stopped. The node then refused the snapshot, and the chain stayed paused.

**Cause.** The rule required the block log to start above the snapshot. The node had restarted at genesis, and had stored block 1.

**Failed attempt.** The rule instead required no block from above the tip up to the snapshot, and the chain resumed. The guess was that executed blocks need no proof, because the installation withholds them as an unlinked range. Its test had forged blocks, but no damage. With both, the node served them, so the whole rule was undone, and this case is part of that known issue.
