# A checkpoint was verified before its snapshot was installed

A model reading the code suspected it, and a test confirmed it. The node stored the checkpoints and the pinned block that a snapshot skipped as verified, and then installed the snapshot.
After a crash in between, a forged chain could pass and prune their heights in a run with other options. A later start with the first options then accepted that chain.

**Fix.** The entry names the snapshot's block, and counts only if the chain contains it. Writing the entry after the installation was the other option, but a crash would then leave a checkpoint that nothing can compare, which stops the start.

The tests are `snapshot_that_was_never_installed_verifies_no_checkpoint_or_pinned_block` and `remembers_a_checkpoint_and_a_pinned_block_that_a_snapshot_skips`. It was not shown on real processes.

The same reader found that `crash_during_installation_recovers_the_old_tip_or_the_snapshot` wrote `installed-snapshot` itself. It now stops the real installation at each of its files. The order of those writes was right.
