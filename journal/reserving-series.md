# A precheck missed reserved editions without an index

A model testing the clients paid the fee of a mint that a series had left no supply for. With over 64 prize tables, only an index could name that series.

**Fix.** The ledger keeps the series that have editions left by collection, and every node serves them at `/v1/collections/{index}/series`. Both SDKs prove each table, so a false list cannot refuse a valid mint.

**Rejected.** A tree of the reserved counts would also stop a faulty node from hiding one. It needs a new root, a migration and two more implementations, to save a player the fee of one failure. A scan of all tables has no bound.

**Tests.** `precheck_counts_the_supply_that_other_tables_have_reserved_without_an_index`, `reserving_series_are_those_with_editions_left`.

**Cost.** 24 bytes of memory for each such outcome. A faulty node, a node of an earlier release, or over 1,000 series of one collection can still hide a reservation.
