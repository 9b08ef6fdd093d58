# Two kinds of backup passed for the current safety log

A model testing the core forked a chain of four with two [restored validators](restored-validators-fork.md), in two new ways.

## After one large block

It sent 15,000 transfers, took a backup, waited 100 heights, and wrote the backup over the files.

**Cause.** Only a rewrite gives the log a new identity, and the next one was due at five times the size after the last. One block of 1 MB thus postponed it by hundreds of empty heights.

**Fix.** A rewrite also follows after 32 heights. The cost is one small file and two fsyncs. `recognizes_an_old_backup_after_a_compaction_that_held_a_large_block` shows it.

## From before the upgrade

**Cause.** The previous release stores no identity, so its log counted as an original wherever it appeared.

**Fix.** Such a log is a copy if its modification time precedes its creation time, as after `cp -a`, `rsync -a` and `tar`. `recognizes_a_used_log_of_the_previous_release_that_is_older_than_its_file` shows it, and the finder's script no longer forks.
A clock that stepped back by more than the log's age gives a false alarm, which costs a wait for the restart fence.

**Rejected.** If every log without an identity counted as a copy, no chain could resume after all validators upgrade at once, and the upgrade from version 1 requires that.
The timestamps of the log's own blocks do not help, since the previous release also creates a new file when it starts in a pause with a torn tail.

**Open.** A plain `cp` gives both times the same value, as that start does: `known_issue_log_of_the_previous_release_with_new_times_passes_for_current`.
