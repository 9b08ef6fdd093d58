# Damage hid the intact records behind it

A model checking the known limits zeroed the first 8 KiB of a block segment. Four records were damaged, and the only archive served none of the other 28. The simulator had met the same loss earlier, and its check had been relaxed to allow it.

The scan stopped at the first damaged record unless the header named a later offset, and the next repair erased the remaining bytes.

The log now tries every offset for a record's height and checksum, and keeps a replaced file in which that finds anything. A payload can embed a record with a valid checksum. I considered accepting a run of records that ends exactly at the end of the file, but a false record that ends where its host ends joins the true run. So the log only offers what it finds, and the chain verifies it like a peer's record: a block by its child or history record, a history record by the leaves, and results by their digest.

My first version also trusted the located records of such a file. `recovers_from_unsynced_blocks_persisted_in_any_order` then saw a log grow beyond its torn tail. That trust gained nothing, because the copy already has those records.

`salvages_the_true_records_behind_a_destroyed_header_without_a_peer` tests it, with a false block among the true ones. The simulator now requires the bytes of every intact record to stay in some file. A pruning node has no digests, so it does not regain results in this way.
