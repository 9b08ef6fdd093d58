# A history ended at a shorter index

A model testing the history traversed 30 entries through an archive and a node with `--index-retention`. Half of the loops returned 12 or 14 entries without an error.

**Cause.** Each page goes to a random node, and a shorter index returns a `null` cursor at its own `first_height`.

**Fix.** If a last page has `first_height` above 1, the client asks the other indexed endpoints for the entries below it, and appends them. That needs no state between pages, so it also covers the command line's `--cursor`.

The first version of this fix had three bugs: [one endpoint emptied every history](one-endpoint-emptied-every-history.md), [a pruning index failed a traversal](pruning-index-failed-a-traversal.md), and [the search timed out silently](index-survey-timed-out-silently.md).

A node could instead return a cursor below `first_height`, whose next request gets 410. That would end every traversal of a pruning index with an error, and would not help with released nodes.

**Cost.** Without a complete index, each last page asks all indexed endpoints, and waits for one that hangs. If the only complete index is down for the whole traversal, the list ends at the best `first_height`, which each page states.

**Tests.** `client_completes_answers_that_omit_data`, `history-list.test.ts` and `incomplete-answers.test.ts`. The finder's script shows no bug.
