# The cause `no_expiry` denied a payment in the last 128 blocks

A model testing the core found it in a recorded history. A payment executed at height 101. After a snapshot sync at 120, a node at 135 answered a query without `expiry` with `no_expiry`, which states that the last 128 blocks lack the transaction. `dervanta receipt` printed that there was no receipt.

## Cause

Such a query searches only the in-memory index. It skipped the heights that the index lacks, and recorded no cause.

## Fix

If the index lacks one of those heights, the cause is `pruned` or `unavailable`. Both SDKs already ask another node for those causes.

## Cost

For up to 128 blocks after a snapshot sync, or after a restart with a smaller retention, a node cannot deny an unknown ID without `expiry`. No disk read is added.

## Test

`query_without_expiry_reports_a_pruned_block_among_the_last_128` fails without the fix. The original case now yields `pruned`, and the CLI says that the transaction may have executed.
