# A search for a longer index stalled at an unresponsive node

**Found by** a model testing the node. It was a regression of the [repeats of a 410](client-made-nginx-skip-the-archive.md) and of the [retries of the search](history-truncated-beside-an-unresponsive-node.md).

**Symptom.** nginx served three nodes with equal `index_retention`, one of them under SIGSTOP. All 21 histories failed, and the command took 16 to 20 s. The lookup of an absent transaction took 24 s, and ended in a transport error.

**Cause.** Every node answers the search with a 410, so the SDKs send it 33 times. nginx repeated each at the upstream that skips no node, where one in three waited 4 s. Every attempt therefore timed out.

**Fix.** nginx repeats a search (`cursor` or `expiry=1`) at a third upstream, which skips a node for 30 s after a failed search. Other failures, such as evicted long polls, do not count there. If a history gets a 410 or a 501 there too, nginx repeats it among all nodes with a timeout of 100 ms.

**Rejected without a run.** Undoing either earlier fix would again truncate histories beside a healthy archive. With the short timeout alone, any failed request would hide a slow archive, and an absent transaction would take over 6 s.

**Cost.** Each node is listed three times. A history's search takes up to three upstream requests instead of two. Beside an unresponsive node, a last page takes 1 to 2 s, or 5 to 11 s if it probes that node, as 11 of 40 did. An absent transaction takes 1 to 5 s.

**Remainder.** A lookup misses an archive that both upstreams skip, and so does a history if that archive takes over 100 ms. This fix introduces that case: `known_issue_nginx_skips_a_slow_archive_that_failed_a_search`.

The regression also remains, with both proxies, beside a node whose index is unavailable: `known_issue_history_fails_beside_an_unavailable_index`. That node answers 503 after 2 s, and neither proxy skips it. Two changes to the SDKs were rejected without a run. Ignoring the failed search would again truncate histories beside a healthy archive. With `allow_stale`, an unsynced node would wait 2 s instead.

**Tests.** `nginx_skips_an_unresponsive_node_in_a_search` and `nginx_continues_a_history_at_an_archive_that_failed_a_search`. On real processes 0 of 57 histories failed. In the earlier fixes' scenarios, all 483 traversals were complete, and 0 of 102 reads and 0 of 60 lookups failed.
