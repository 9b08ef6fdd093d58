# Telling a torn tail from corruption

## Problem

After a crash, an invalid record is either an unsynced write, which is harmless, or damage to synced data,
which may be a lost vote. Unsynced blocks can persist in any order, so "a valid record follows" does not prove
damage. Up to 1,000 processes share a disk, so a `sync` may issue only one fdatasync.

## Options

Only option 4 was built. The assessments of options 1 to 3 are reasoning.

| Option | fdatasyncs | Assessment |
|---|---|---|
| 1. Stop at the first invalid record | 1 | Silently drops every synced record after a damaged one. |
| 2. Store the synced size in each record, and append a marker after each fdatasync | 1 | The evidence is at the end of the file, so a truncation or a zeroed last block removes it together with the records. Finding it after a damaged length needs a search for record boundaries. |
| 3. Sync the data, then write and sync a header | 2 | Exact, but doubles the flushes on the voting path. |
| 4. Sync the data, then overwrite the header without a sync | 1 | The evidence is in another block than the records. After a power loss it can lag by one `sync`, as in option 2. |

## Decision

Option 4. The header fits in one sector and has its own 4 KiB block. In a segment it lists the end offset of
each record, so it is also the index: a damaged length field affects one height, and `open` reads no synced payload.

A log with bytes above its synced size is rewritten on `open` rather than fsynced. Reasoning: after a failed
fsync, Linux can keep the pages cached and marked clean, so a restarted process would read records that no
later fsync writes. The rewrite also removes stale records that could align with new ones.

## Measurements

`measure_storage`, three runs, ext4 on a virtual disk, load average about 5:

| Operation | Mean in each run, ms |
|---|---|
| Plain append of 200 bytes, fdatasync | 0.433, 0.356, 0.328 |
| Safety log, 200 bytes | 0.339, 0.248, 0.306 |
| Plain append of 1 MiB, fdatasync | 1.220, 1.195, 1.441 |
| Height log, 1 MiB | 2.652, 1.371, 1.793 |

The additional dirty block has no visible cost for small records; that the safety log ran faster than the plain
file is unexplained. `strace` counted 4,630 fdatasyncs: 2,320 for the plain files, 2,000 for 2,000 safety log
syncs, and 310 for 320 heights. The other 10 heights started a segment, which takes two fsyncs instead.

Six mutations were applied to the recovery code. The tests detected five. The sixth removed the comparison of a
record's height with the requested height; `valid_record_of_another_height_is_corruption` now detects it.

Not tested: a real power loss, a failing fsync, and 1,000 concurrent writers. The tests construct the file images
that a power loss can leave, and cause write failures with `RLIMIT_FSIZE`.
