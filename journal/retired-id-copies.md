# Further copies of a block's retired IDs

## Problem

A model testing faulty peers gave 3.57 million transactions one expiry. A node without an index peaked at 733 MiB, above its target of 700, and at 643 MiB in each restart. A guest's request for one chunk of those results added 123 MiB.

The ledger was not the cause: it holds the bucket of the parent state and the results, which [an earlier fix](limits-review.md) had reduced it to. The node added the encoded record when it stored the results, and both the record and its decoded form when it checked them at a restart.

## Fix

A height log accepts a record in parts. The results are stored, hashed and compared with the disk in parts of 1 MiB of IDs, with the same bytes as before. Recovery leaves the IDs of older large results on the disk, and [peers get ranged reads](results-cache-size.md).

I first planned to drop the parent state before the write. That frees nothing while proven reads keep that state until the tip is certified.

## Result

One run with 3.58 million IDs, on one validator with a debug build. The earlier figures are from a release build.

| MiB | Before | After |
| --- | --- | --- |
| Peak | 733 | 637 |
| Peak in a restart | 643 | 503 |
| Added by the guest's request | 123 | 2 |

That run preceded the change to older results in recovery. `stores_results_without_a_copy_of_their_retired_ids` allows 16 bytes for each ID, where the old write took 46.

## Limits

The bucket and the results still take about 75 bytes for each ID, beside the state. A lower bound on one expiry's IDs is a ledger rule. An index that executes the block holds a further copy of the results.
