# A lagging node behind a proxy failed a settled draw

**Found by** a model testing the clients.

**Symptom.** With one of two archives partitioned, `verifyDraw` of a settled draw failed with `not_final` in 20 of 20 calls behind HAProxy, and `draw verify` in 11 of 60 behind nginx.

**Cause.** Both SDKs treated a URL as one node, and restarted the whole read after an error. An attempt needs several requests to reach the current node, which round robin prevents.

**Fix.** The SDKs repeat the single request. Each endpoint records the highest height that it has served. A node's height never decreases, so an error from a lower height reveals a second node behind any proxy. The [stated node count](unequal-nodes-behind-a-proxy.md) also covers a client's first request.

**Rejected.** A 503 from a node that is not synced does not cover the first 15 s of a partition. With `http_404` in nginx's `proxy_next_upstream`, a lagging node's 503 would replace a correct 404.

**Tests.** `verifies_a_draw_if_every_second_request_reaches_an_unusable_node` and `web/sdk/test/load-balancer.test.ts`.

**Cost.** Up to 64 repeats of a request, inside its timeout. A correct node without a proxy gets none.

**Concurrent clients.** A model testing this fix ran up to 8 readers behind HAProxy, and 13 of 1,400 reads failed: round robin sent all repeats of one reader to one node. The configuration now chooses at random, with which none of its 2,800 reads failed. No test covers that.
