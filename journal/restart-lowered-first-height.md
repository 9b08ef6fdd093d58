# A restart lowered an index's first height

A model testing known bugs restarted a node with `index_retention` under queries, and it served expired heights again. Four tests had been changed to avoid that race.

**Cause.** A query keeps an expired partition on the disk, and only memory recorded that it was hidden.

**Fix.** Opening the store hides what the start of its newest partition had expired. That needs no stored boundary.

**Test.** `restart_hides_the_expired_partitions_that_a_query_has_kept`.

A model testing the API also found that the OpenAPI document lacked the 404 of a receipt with `root_height`. The route now declares it, and `every_operation_and_status_matches_the_document` provokes it.
