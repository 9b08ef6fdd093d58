# A restart lost the proofs of recent plays

Three models testing the API, the ledger and recorded histories restarted a node without an index. It then answered 410 for plays that were a few blocks old.

**Cause.** The node kept those plays only in memory, and a start inserted only those of its tip.

**Fix.** The replay at a start inserts the plays of its last 128 blocks. The file `recent-plays`, which is written before each snapshot, holds the earlier ones.

**Rejected.** Storing plays with each block's results changes a format that nodes exchange and publish, and writes on the path of every block.

**Test.** `proves_recent_plays_after_a_restart`.

**Cost.** A start computes a state root for each of up to 128 blocks with plays. A snapshot writes one more file, of up to a few MiB.

**Limit.** A node has no plays of the blocks that a snapshot sync has skipped.
