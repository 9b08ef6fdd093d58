# A publisher left permanent holes in its store

Models testing storage and the operator's tools found stores that `history verify` refused, although their publisher held every record. The triggers were an upgrade from version 1, a restart during a replay, a repair that was faster than the publication, and a repair during a pause.

The publisher inferred what it had skipped by polling the logs' gaps, and kept that only in memory. A record that arrived without having been seen as a gap was never published.

It now lists the store's segments below its position, and reads the tables of the partial ones. Its remaining work is the intersection of what the store lacks with what the logs hold, so it depends on no event and also completes the stores of earlier releases. Pruning waits for that work. A list of incomplete segments in the position file would have been cheaper at a start, but would have known nothing of the existing holes. The cost is one directory listing for each 64,000 heights at a start.

A failed read of results had also omitted their draw objects. Those are now written first, and results are published only with them.

A second tester then found two more causes:

- One damaged object stopped all later publication, once a publisher compared it. A segment that fails its checksum and a wrong draw object are now replaced, a false segment is reported while the others continue, and a position above the chain skips nothing. A `last_height` above the chain is dropped from the manifest unless its segment exists.
- A pruning publisher that returned after 100 heights preferred a snapshot, and so never had those results. It now prefers blocks, like a node with an index, which makes its catch-up slower.

The tests are `restarted_publisher_completes_the_segments_that_it_passed_before`, `pruning_publisher_catches_up_by_blocks_and_not_by_a_snapshot`, `completes_a_paused_tail_and_the_draws_whose_read_has_failed` and `replaces_damaged_objects_and_skips_nothing_at_a_damaged_position`. The storage schedules now require every publisher's records in the store.
