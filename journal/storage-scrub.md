# Storage scrub

## Problem

Every stored block and snapshot chunk has a checksum, but only a read compares it. Opening a log
[reads no synced payload](storage-torn-tail-detection.md), and a running node rarely reads an old block. Damage
could thus go unnoticed until a restart or a peer needs the data, when the peers may have pruned their copies.

## History

| Commit | Change |
| --- | --- |
| `c09d5d8` | Added the scrub, with snapshot sync and block repair, because "a damaged block stayed damaged" |
| `4fa189a` | Added its test on real processes |
| `380ecd4` | Documented it in [sync.md](../docs/spec/sync.md#scrub-and-repair) |

`crates/node/src/sync/scrub.rs` has not changed since the first of these. The history shows no alternative that was
built, no measurement of the scrub's cost, and no reason for the values of its constants. This entry was written
later, from the code and those commits.

## What was built

One thread sleeps for a snapshot interval, reads each snapshot and then each retained block, and repeats.

- It uses the reads that serve clients and peers, so it has no verification or repair of its own. Such a read lists
  a damaged block for the `sync` thread to refetch, and removes a damaged snapshot.
- After each read it sleeps as long as that read takes at 4 MiB/s. A read counts as at least 16 KiB, which bounds a
  chain of empty blocks to 256 reads a second.
- It stores no position, so each start of the node begins with the sleep and then a new pass.

`running_node_repairs_block_and_removes_damaged_snapshot` flips one byte in a block and in each snapshot of a running
node, which no client reads. It requires the repair, the removal, and then the same block and state root as a peer's.

## Options

This comparison is reasoning after the fact.

| Option | Drawback |
| --- | --- |
| Verify only what a request reads | A restart is the first reader of a snapshot that no peer has requested, and it finds damage when it needs the data. |
| Verify everything at start | An archive's start time grows with the chain, and a node that keeps running checks nothing. |
| Rely on a file system that scrubs | ext4 has no checksums of file data, and a file system cannot refetch a block from a peer. |
| Read at full speed | It competes with the fsyncs that votes and blocks wait for. |
| **A thread with a fixed byte rate** | The time to find damage grows with the retained data. |

## Limits

The times are computed from the rate, and not measured. They assume blocks of 1.2 MB, snapshots of 200 MB and the
default intervals.

- A node that prunes holds two snapshots and at most about 250 blocks. A pass takes 3 minutes, after a sleep of 10.
- An archive grows by 21 GB a day, which adds 82 minutes to a pass. After a month a pass takes 41 hours, and a node
  that restarts more often than that never reaches its newest blocks.
- It reads through the page cache, so it finds damage on the medium only after eviction.
- Only corrupt data counts as damage. A read that fails with an I/O error starts no repair.
- It reads neither the results log, nor the safety log, nor the marketplace index.

## Block results

An archive repaired its blocks but not its results, which hold the only copy of old receipts and ticket lists.

| Check of a peer's copy | Assessment |
| --- | --- |
| The roots in the history entry | They omit draw changes and inclusion distances, which a faulty peer could then choose. |
| A new root over all results | Every validator would hash more on the critical path, and the stored format would become part of consensus. |
| Executing the block again | It needs the state of that height, and so a replay from genesis. |
| **The archive's own digest, in another file** | Chosen, and the only one built. It costs 40 bytes for each height, and fails only if both files lose the same height. |

The scrub writes missing digests, which also covers the directories of older releases. A false record excludes its sender for 30 s
instead of banning it, because a later release may encode the same results differently.
