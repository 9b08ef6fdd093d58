# A true snapshot verified the forged blocks above it

A model testing archives let a new archive execute 60 true blocks and then 35 forged ones with recent timestamps, and flipped a bit in an early block. After its restart the node installed the true snapshot 60. It later served all forged blocks as final.

**Cause.** A node had just become able to take a snapshot that its stored blocks extend. It executed those before it decided whether its tip had expired, and so read a forged timestamp, and removed `expired-height`.

**Fix.** If unverified blocks are stored above the snapshot, the marker moves to the snapshot's height, whatever their timestamps. It is replaced in one step, where it was removed and then written. The checkpoint removes it as usual.

**Test.** `snapshot_verifies_no_stored_block_above_it`.
