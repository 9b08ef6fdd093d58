# Recovering the data directory

## Problem

The block log, the results log and the snapshots are written at different times, and any of them can be
damaged. Only the block log may cost an fsync before a block is published. The choices below are reasoning;
the tests in `crates/node/tests/chain/recovery.rs` reproduce the resulting disk states.

## Order of writes

The block is fsynced, executed and published. Its results are appended afterwards, because starting a segment
fsyncs the previous one. The results log is fsynced before a snapshot is published, and pruning follows that.
Recovery recomputes the results above its snapshot, and replaces the stored ones from the first that differs.

## Intact but unusable records

The first release treated a block or snapshot that did not decode, or gave another root, like one with a bad checksum:
it deleted the record and asked its peers. But such a record points to the program, which all peers share. One
migration bug would have erased final blocks everywhere.

Recovery now stops there. It defers every removal, and the directory's marker, until the replay has ended. It used to
truncate the results first; holding all recomputed ones in memory instead could take gigabytes. So it compares each
with the stored record, and only after the next header has confirmed the execution.

## The state to start from

| Option | Drawback |
| --- | --- |
| Always the newest intact snapshot | If the log has lost its last segment, the gap forces an archive node to drop its whole history. |
| The newest state that the log connects to, else the newest snapshot | The node restarts lower, and refetches blocks that a snapshot already covered. |

**Decision:** the second. Pruning stops at the older snapshot's height, and does not start until there are two, so
one damaged snapshot never loses a block.

## The tip's commit certificate

Nodes hold different certificates for one block, so a snapshot with one would differ between nodes and could
not be fetched from several peers. Recovery reads it from the block log. If that block is lost, the height is
listed as damaged, and its repair restores the certificate.

## The chain ID file

A plain chain ID would turn one flipped bit into a refusal to start. The file has a checksum: an intact file of
another chain or format version is refused, and a damaged one is rewritten.

## Handing transactions to consensus

The pending set stays locked while a state is published, so it never holds a final transaction. The callback runs after the
lock is released. Calling it under the lock would deadlock if it blocked on the thread that applies blocks, and
would not order a message that consensus reads later. Consensus can therefore receive a transaction that has just
become final; proposers filter it out, and it is dropped at its expiry.

## Limits

- Damaged results below the newest snapshot are not recomputed, so their receipts are `unknown` at that node.
- The signing group of an old beacon, and the tip's group after a restart, are selected from the current active
  groups. That is correct only while those are the genesis groups.
