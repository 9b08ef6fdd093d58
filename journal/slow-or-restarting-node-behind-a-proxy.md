# One node behind a proxy ended reads and streams

A model testing the clients found two remainders of [unequal nodes behind a proxy](unequal-nodes-behind-a-proxy.md).

**A slow node.** One unindexed node of four stalled for 3 s at a time, and 7 of 40 histories failed as `not_indexed`. Its answer used up the time for repeats, and the read then excluded the URL.
Such a request now counts as timed out, so the read tries again. Without the time limit a faulty endpoint could hold a whole read. If every end by time were a timeout, a distant client would never learn that data is pruned.
So it takes one answer that used a quarter of the time. With round trips above 625 ms, data that no node has is therefore reported as a timeout.

**A restart.** While the only indexed node restarted, the others answered 501, and TypeScript ended a stream of balances. It now waits if that proxy has served the stream before. Rust's subscription returns an error and may be called again, as documented.

**Tests.** `does_not_take_one_slow_node_for_all_nodes_of_a_proxy` and the last two of `load-balancer.test.ts`. The finder's scripts had 0 failures in 40, and both deposits.

**A start during the restart.** A model testing the proxy started streams while the only archive was down, and they threw `exhausted`. A stream now retries a proxy's `pruned` and `not_indexed` for `readTimeoutMs`. Any URL that has stated a node count is a proxy, since HAProxy states 1 while one of two nodes is down. The test is `a stream waits for the archive`. A true `pruned` now takes 30 s behind a proxy. Rust's subscription keeps its position after an error, so it is unchanged.

**A suspected omission.** After an outage of 7 s, a model's TypeScript streams had 22 to 41 of 75 events when it aborted them at 18 s. None was omitted: five streams shared one process, which verifies every beacon, and replayed about 3 heights per second each, also without an outage or a proxy. Without that abort, both proxies delivered the archive's exact list. So did `dervanta events`, which exits with an error during the outage and resumes with `--last-event-id`.

**Open.** In a longer outage the proxy answers exactly as one without any archive, for which a stream must throw, since it would otherwise wait forever. `known_issue_stream_does_not_outlast_a_long_archive_outage` records it.
