# A precheck missed reserved editions without an index

A model testing the clients paid the fee of a mint that a series had left no supply for. With over 64 prize tables, only an index could name that series.

**Fix.** The ledger keeps the series that have editions left by collection, and every node serves them at `/v1/collections/{index}/series`. Both SDKs prove each table, so a false list cannot refuse a valid mint.

**Rejected.** A tree of the reserved counts would also stop a faulty node from hiding one. It needs a new root, a migration and two more implementations, to save a player the fee of one failure. A scan of all tables has no bound.

**Tests.** `precheck_counts_the_supply_that_other_tables_have_reserved_without_an_index`, `reserving_series_are_those_with_editions_left`.

**Cost.** 24 bytes of memory for each such outcome. A faulty node, a node of an earlier release, or over 1,000 series of one collection can still hide a reservation.

## Pending plays of other tables

A model that reviewed the prechecks found that a pending play of another table with fixed odds could have won the last edition, or the last units of an asset. The precheck passed, and the transaction failed for a fee.

The list now also names the tables with pending plays, exists for assets too, and is therefore called `reservations`. Both SDKs prove those tables, and sample their plays if the worst case exceeds the cap. They ask for an asset's list only if it has a cap and the state has pending plays. A request costs the node one pass over the pending plays if anything of that source is reserved.

The tests are `precheck_counts_the_pending_plays_of_a_table_that_the_transaction_does_not_name` and `a precheck counts the edition that a pending play of another table has won`. A play that enters the next block before the transaction can still take the supply, which no precheck can foresee.
