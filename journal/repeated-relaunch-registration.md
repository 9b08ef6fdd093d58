# A repeated relaunch registration forked the new chain

A model testing [the fix for early backups](backup-before-the-first-start.md) deleted the disks of three of four validators of a relaunched chain. Each restored the previous chain's `identity.key`, and repeated `genesis register --previous-key-directory`. They finalized other blocks from the genesis, without a payment that had been final.

**Cause.** That command always created a complete, empty safety log. It runs before the genesis exists, so it cannot know whether the identity has voted on the new chain.

**Fix.** It also writes a marker file. The node marks the empty log incomplete if that file is newer than the genesis timestamp, which follows every true registration. Applying the rule to all empty logs was rejected, because new identities have signed nothing, whenever they are created.

**Cost.** A validator needs `dervanta recover` to vote for block 1 if its clock was ahead at registration by more than the time until `genesis plan`. A model testing the fix showed that all of them do if the coordinator's clock is that far behind. The rule misses a repetition on a machine whose clock is before the genesis.

**Test.** `marks_the_log_of_a_relaunch_registration_that_is_newer_than_the_genesis`.
