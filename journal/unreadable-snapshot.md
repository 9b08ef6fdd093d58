# An unreadable snapshot

A model testing storage made the reads of the newest snapshot fail with `EIO`. The node exited at every start, although its older
snapshot and its blocks were intact. Recovery skipped only a snapshot that failed its checksum.

Treating `EIO` as damage would delete a file that may be readable a minute later. Recovery therefore skips the snapshot, and keeps
its file out of the list until the next start, so that it is neither offered nor counted as the fallback. A block with that error ends the replay
like a [damaged one](archive-gaps.md). Other errors, such as `EMFILE`, still stop the start, since every older file would fail alike.

`starts_from_the_older_snapshot_and_keeps_an_unreadable_one` gets the error from a link to `/proc/self/mem`, and failed without the fix. The tester's
script, which injects it with strace, no longer shows the bug. The cost is one snapshot's disk space until a later run prunes it.
