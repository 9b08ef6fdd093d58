# A pruning index failed a traversal

A model testing proofs iterated slowly over a history of one correct node with `--index-retention`. TypeScript's `for await` yielded every entry, and then threw `pruned`.

**Cause.** The [fix of short histories](history-ended-at-a-shorter-index.md) threw whenever the last page had a higher `first_height` than an earlier one. That also happens when the same index drops a partition.

**Fix.** An iteration records the `first_height` of each node that served it. It throws only if a node with a longer index gives no answer at the end. Entries that expire meanwhile are not in the list during the whole traversal, so no promise covers them.

**The first fix was too wide.** It also replaced the test of one URL with a test of two. A model testing histories then put an archive and a pruning index behind nginx: 28 and 33 of 60 traversals ended
with 3 of 6 entries and no error. A URL that has once stated `first_height` 1 now keeps that claim, and the removed test is back.
The next tester added a second endpoint, and 10 of 100 traversals ended early again: the search for older entries still dropped the claim at any answer. Only a complete answer does so now.

**Cost.** A traversal fails if an index drops its very first partition meanwhile. Two pruning indexes behind one URL still look like one that prunes.
A traversal that only ever reaches the shorter index ends at its `first_height`: 9 of 60 behind nginx, where 45 now fail and 6 are complete.

**Tests.** `history-list.test.ts`.
The finder's script shows no bug.
