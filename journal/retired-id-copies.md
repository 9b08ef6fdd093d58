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

## The last two copies

The bucket and the results still took 75 bytes for each ID. The results now hold the bucket's runs and the location of each ID, with the same encoding as before. An index that executes the block shares them too.

That alone would not have lowered the peak: an earlier block can merge nearly the whole bucket into a new run, while the parent state holds the old ones. Version 3 therefore merges runs only up to 524,288 entries, or 18 MiB. A lookup in the largest bucket then checks more filters.

`retirement_allocates_less_than_24_bytes_for_each_id` and `version_3_merges_runs_only_up_to_the_maximum_length` show the two, and `block_version_selects_the_merge_limit_of_runs` checks that execution passes the block's version. The tester's script gave these figures, in one run each. The first is of a release build, and the second of a debug build.

| | Before | After |
| --- | --- | --- |
| IDs | 3.63 million | 4.08 million |
| Rise of resident memory in the retiring block | 151 MiB | 40 MiB |
| Peak | 616 MiB | 569 MiB |
| Peak in a restart | 463 MiB | 436 MiB |
| One block after the retirement | 389 MiB | 492 MiB |

One earlier block of the second run added 77 MiB, for a reason that I did not find.

## Not fixed

The IDs themselves are state. Five million take 240 MiB with their results (computed), and a node with the reference state already has about 590 MiB at 30,000 transactions a second. A lower bound for one expiry would [let others' transactions be excluded](limits-review.md), and the same IDs could have several expiries.
The results also copy each settled ticket list, of up to 80 MB. A bound of 700 MiB needs both on the disk. `known_issue_largest_results_do_not_fit_beside_the_reference_state` records it.
