# One client made nginx skip a healthy archive

**Found by** a model testing the operator's tools. It was a regression of the [failover from an unresponsive node](unresponsive-node-behind-nginx.md).

**Symptom.** One client posted 1 MB to a mistyped route every 4 s. Another's reads of old data failed with `pruned` or `not_indexed` in 30 of 108 runs.

**Cause.** The node answered and closed the connection without reading the body. nginx got `EPIPE`, returned a 502, and skipped the node for 5 s. An evicted long poll has the same effect, and so does any request that times out behind its client's own queue.

**Fix.** The skipping no longer hides the archive, whatever its trigger.

- nginx repeats a 410 or a 501 at the upstream that skips no node.
- A pruned receipt has status 200. `GET /v1/receipts/{id}` without `wait_ms` therefore always uses that upstream, and both SDKs switch to it after a pruned answer.
- Before it closes a connection, the node discards its input for at most 2 s and 4 MiB, so the sender gets the 4xx.

**Rejected without a run.** A response to every evicted request would leave the timeouts. A health probe through `auth_request` would double all requests.

**Cost.** A 410 or a 501 takes one more request from nginx to a node. Reads of old data also reach an unresponsive node: with one of three stopped, none of 80 failed, but the slowest took 12 s instead of 4 s. A repeated event stream that reaches it waits for the client's timeout. With a timeout of 45 s for repeated past balances, 1 of 84 reads failed, so those and ticket proofs get 4 s.

**Remainder.** The polls of a send are `POST`s, and avoid a skipped archive. So does a statement without `from_height`, which starts at the `first_height` of the index that answers.

**Tests.** `nginx_reads_old_data_from_an_archive_that_it_skips`, `accepts_all_bytes_of_a_request_that_it_answers_early`, `repeats_the_lookup_of_a_pruned_receipt_with_a_get` and `web/sdk/test/load-balancer.test.ts`. On real processes 0 of 108 reads failed. While the archive evicted long polls, 0 of 263 failed, and 100 of 264 before.
