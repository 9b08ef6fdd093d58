# A search for a longer index stalled at an unresponsive node

**Found by** a model testing the node. It was a regression of the [repeats of a 410](client-made-nginx-skip-the-archive.md) and of the [retries of the search](history-truncated-beside-an-unresponsive-node.md).

**Symptom.** nginx served three nodes with equal `index_retention`, one of them under SIGSTOP. All 21 histories failed, and the command took 16 to 20 s. The lookup of an absent transaction took 24 s, and ended in a transport error.

**Cause.** Every node answers the search with a 410, so the SDKs send it 33 times. nginx repeated each at the upstream that skips no node, where one in three waited 4 s. Every attempt therefore timed out.

**Failed attempt.** nginx repeated a search at a third upstream, which skipped a node for 30 s after a failed search, and then among all nodes with a timeout of 100 ms. On real processes 0 of 57 histories failed. But a history now ended silently if a skipped archive took over 100 ms. Another model then showed that 8 of 8 histories failed without any fault, with 120 ms between nginx and its nodes. Both are worse than an error beside a faulty node, so the change was undone.

**Open.** The same happens with both proxies beside a node whose index is unavailable, which answers 503 after 2 s. The earlier fixes stay, because without them histories were truncated beside a healthy archive. Two changes to the SDKs were rejected without a run: ignoring the failed search truncates too, and with `allow_stale` an unsynced node would wait 2 s instead.

**Tests.** `known_issue_nginx_repeats_a_search_at_an_unresponsive_node` and `known_issue_history_fails_beside_an_unavailable_index`. `nginx_continues_a_history_at_a_slow_archive_that_failed_a_search` covers what the attempt broke.
