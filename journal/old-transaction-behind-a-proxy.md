# An old transaction was not found behind a proxy

**Found by** a model testing the operator's tools.

**Symptom.** With one archive and three shorter indexes behind one URL, `getTransactionBody` failed in 7 of 60 calls with nginx, and in 9 of 60 with HAProxy.

**Cause.** The SDKs send no `expiry`, so a shorter index answers `not_found`. Only `pruned` is repeated, which left a read's 6 attempts.

**Fix.** If the URL states several nodes, both SDKs send the lookup again with `expiry=1`. An index that starts above height 1 answers that with `pruned`, and a complete one with the transaction or `not_found`. If the repeats find no complete index, the error remains `not_found`.

**Rejected without a run.** Repeats of every `not_found` would take up to 390 requests for an absent transaction, even beside an archive.

**Cost.** An absent transaction takes about N more requests in each attempt among N nodes, and `16(N - 1) + 1` more if none has a complete index.

**Tests.** `finds_an_old_transaction_beside_shorter_indexes` and `web/sdk/test/load-balancer.test.ts`. On real processes 0 of 60 calls failed with each proxy.
