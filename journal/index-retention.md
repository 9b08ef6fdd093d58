# Retention of the marketplace index

## Problem

The index's history took about 27 GiB a day at 3,000 tx/s and was never pruned. Its start also read one key for each block since its first, and it kept the seller of every item that was ever listed.

## Options

| Option | Result |
| --- | --- |
| Delete each old key | Not built. Four or five tombstones for each transaction would double the writes. |
| A compaction filter | Not built. Tables of old events overlap nothing new, so only a major compaction would visit them, and that rewrites the whole store. |
| One database for each range of heights | Not built. Each has its own threads, cache and journal. |
| One keyspace for each range of heights | Chosen. A store of the previous release is the first such partition as it stands. |

A partition starts with a copy of the sellers, so no later one depends on it. A seller's key is now removed when its listing is bought, cancelled, transferred or burned.

## Two leaks in the first versions

The unit test passed both times. The short accelerated run, with 60 partitions of 32 heights, found them:

| Removal of an expired partition | Index at height 400 | At 1,936 | Cause |
| --- | --- | --- | --- |
| `delete_keyspace` | 1,002 kB | 4,608 kB | fjall 3.1 compacts its own metadata with a watermark of 0, so it keeps every old version of it until a restart: quadratic growth |
| `clear`, and reuse of the keyspace | not recorded | 6,495 kB | `clear` does not remove the tables' files until a restart |
| `drop_range`, `clear` and reuse | 920 kB | 921 kB | |

`drop_range` and `rotate_memtable` are public but undocumented in fjall. The run is part of the tests, so an update that changes them fails there.

## Default

The default keeps everything, because an upgrade must not delete history that a pruning node cannot recompute.
