# A history ended early beside an unresponsive node

**Found by** a model testing the operator's tools.

**Symptom.** nginx served an archive, a short index and a stopped node without an index. `account history` and TypeScript's `for await` listed 0 of 3 entries without an error, in 8 of 1,262 runs.

**Cause.** The [search for older entries](unequal-indexes-behind-a-proxy.md) made one attempt at each URL, and took a failure for an index that is down. At a proxy, the failure can be that of any node.

**Fix.** Both SDKs make up to 6 attempts at a URL that states several nodes, and none after `overloaded`. They start in the first half of the read timeout, so that a faulty endpoint cannot make the search time out. If they fail at the proxy that served the page, and no other endpoint completes the history, the read fails.

**Cost.** A faulty endpoint that states a node count can delay a last page by 20 s instead of 10 s, and can fail a read whose page it served itself.

**Remainder.** Another proxy whose attempts all fail still counts as down.

**Tests.** `history_does_not_end_at_a_failed_request_to_a_proxy`, and its counterpart in `history-list.test.ts`. On real processes all 1,639 traversals through nginx were complete, and all 4,986 through HAProxy.
