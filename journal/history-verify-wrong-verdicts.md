# `history verify` passed a false store, failed true ones, and could run without end

Models testing storage, and users' reports, showed these outcomes:

| Outcome | Cause | Fix |
| --- | --- | --- |
| A damaged snapshot of the last height passed. | Only a snapshot that starts a range was loaded. | It is compared with the last state. |
| A store failed during a publication. | Segments above the manifest had to be complete. | An absent object above the manifest's height ends the verification at that height. A false one still fails. |
| A server that answers every segment's name kept the command running. | The search for the last height was linear. | It is exponential and then bisects, with at most about 110 steps. |
| A checkpoint below the starting snapshot made it ignore `--endpoint`. | Two functions decided what an anchor proves. | The command asks the verifier's function. |
| A true store failed behind a cache. | The search had put a 404 into the cache. | Each absence is requested again with `Cache-Control: no-cache` and a unique query. |
| The documented copy failed. | The manual took the manifest after the other objects. | It saves the manifest first. |

A bound by the genesis time was considered for the search. It allows 100,000 steps for each year of the chain, and depends on the clock.

An absent object costs the verifier a second request. After an absence above the manifest, the last range is executed again. Nodes do not revalidate, since their polls would all reach the origin.

The tests are in `history_extent.rs` and, with nginx as a static server, a bucket, a cache and a false store, in `history_servers.rs`.

## A cache that ignores the revalidation

Such a cache still caused exit code 5 for a true store. HTTP requires a cache to send `Age` with a stored response. Once a revalidated 404 or 403 has an age above 0, no absence from that server counts against the store: the command exits with 1 and names the cache. `cached_404_is_no_absence_of_a_published_record` shows it.

Failing at the cached response itself was rejected, because a true store has absent objects too: the search for the last height and the list of partial objects both end at one. The cost is exit code 1 for a store with a real hole behind such a cache. A cache that also omits `Age` sends the same bytes as a server with a hole, so no reader can tell them apart, and the manual forbids caching errors.
