# Read errors cost an archive intact blocks

A model testing storage made the reads of one segment fail for a second, while a peer held only its upper part. The only archive then lacked 23 blocks, also after a restart. The same tester confirmed that `EIO` in the header of a last segment stopped every start.

A repair replaced the unreadable segment with the one record that the peer had supplied. It kept the old file, but nothing ever read that again.

A log now indexes its kept files. It copies their records back at each start and, with a backoff, in the background, and removes a file once the log has all of its heights. Failed reads are repeated on the same schedule. An unreadable last segment is kept like any other, and the sync executes a stored block above the tip as soon as it is readable.

My first design trusted every kept file. Version 3 wrote such files too, could store forged blocks, and its upgrade erased those only from the segments. Files with the old name are therefore only [searched and verified](records-behind-damage.md). A file that the log may trust has a new name, which an erasure revokes.

The tests are in `height_log_salvage.rs`. The simulator no longer excuses the records of a replaced file, or an exit at an unreadable last segment. The cost is a read of each kept file every 30 s while one of its heights stays missing.

Two findings followed. `archive_with_unverified_blocks_survives_a_kill_at_each_write` failed on the first commit, because a torn tail in `import/` stayed as a kept file; the upgrade now removes it once it is superseded. And a tester damaged a segment's inode on ext4, whose `EBADMSG` did not count as a failed read, so nothing repaired those blocks. Such a name can be neither linked nor replaced, so the repair uses a new one, and takes the old file back after `fsck`. `repairs_a_segment_with_a_damaged_inode_under_another_name` tests that.
