# A history ended at a shorter index behind a proxy

The fix for [unequal nodes](unequal-nodes-behind-a-proxy.md) left this case: with unequal `index_retention` behind one URL, a history ended early without an error.

**Cause.** TypeScript excluded the URL of the last page from its search for older entries. Both SDKs accepted one answer from each URL, so an index of medium length hid the archive.

**Fix.** The search includes a proxy for several nodes, and continues there below each answer's `first_height`. A shorter index answers that cursor with `pruned`, so the existing repeats reach a longer one. The node count and the request timeout bound the continuation, so that a faulty endpoint cannot make the search time out.

**Cost.** Behind a proxy without a complete index, a last page takes 16 more requests for each other node. If the longest index is down, or the repeats time out, the list still ends at the `first_height` that it states, as with direct endpoints.

**Tests.** `joins_unequal_indexes_behind_one_url`, and its counterpart in `history-list.test.ts`.
