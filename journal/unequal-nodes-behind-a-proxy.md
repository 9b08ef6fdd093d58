# Lists failed behind a proxy with unequal nodes

**Found by** a model testing the clients.

**Symptom.** With an archive and a node with default options behind one proxy, `getStatements` failed in 36 of 40 calls with nginx, and in all 40 with HAProxy.

**Cause.** One 501 or 410 excluded the only URL from a read or a stream. So did a receipt that was `unknown` because of pruning, and in TypeScript a status without `indexed`. Rust also never forgot a `not_indexed`, so a long-lived client never surveyed that endpoint again.

**Fix.** Both configurations state their node count in the header `Dervanta-Node-Count`, and both SDKs then repeat the request 16 times for each other node. Rust forgets a `not_indexed` after 5 minutes, as TypeScript does.

**Rejected.** Neither proxy's retry option accepts status 410. Repeats without a header would multiply the search for an archive among many direct endpoints.

**Remainder.** A short history is a success, so [unequal indexes](unequal-indexes-behind-a-proxy.md) needed another fix.

**Tests.** `verifies_a_draw_if_every_second_request_reaches_an_unusable_node`, `denial_of_an_index_expires` and `web/sdk/test/load-balancer.test.ts`.

**Cost.** If neither of two nodes has the data, the error takes 17 requests instead of one, and a `not_final` or an absent receipt takes three times as many as before. `nginx.conf` states two nodes by default, so that enabling its second line is enough.
