# A pruning index failed a traversal

A model testing proofs iterated slowly over a history of one correct node with `--index-retention`. TypeScript's `for await` yielded every entry, and then threw `pruned`.

**Cause.** The [fix of short histories](history-ended-at-a-shorter-index.md) threw whenever the last page had a higher `first_height` than an earlier one. That also happens when the same index drops a partition.

**Fix.** An iteration records the `first_height` of each node that served it. It throws only if a node with a longer index gives no answer at the end. Entries that expire meanwhile are not in the list during the whole traversal, so no promise covers them.

**Cost.** Indexes of different lengths behind one URL look like one index that prunes. The test of the error used that set-up, and now has two endpoints.

**Tests.** `history-list.test.ts`.
The finder's script shows no bug.
