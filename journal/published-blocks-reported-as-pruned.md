# Published blocks were reported as pruned

Models testing storage and public bug reports got 410 for blocks that a store had. For a block of version 1, each request followed 128 parent IDs and reported its unfinished work as absence. A failed read did the same. A URL that ended with the chain's directory looked like an empty store, and nothing was logged.

A client's read now records whether it was conclusive, and otherwise answers 503. A store counts its failures for all requests together, so a concurrent failure can turn a true 410 into a 503, but never the reverse. The node also warns of a store without a manifest once its chain has two segments.

The same tester killed a node between storing a snapshot and recording it in the manifest. The node then stated an `oldest_height` below the heights that it had skipped. Writing the manifest first would be wrong in the opposite case, so recovery derives the height from a snapshot above both the blocks and the results. That [needed a marker](short-logs-raised-oldest-height.md) too.

The tests are `failed_read_of_a_store_yields_neither_410_nor_a_placeholder_certificate`, `warns_of_a_store_without_the_chain` and `installation_that_stops_before_its_manifest_still_raises_oldest_height`.
