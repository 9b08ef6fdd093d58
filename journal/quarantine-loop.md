# An index quarantined empty partitions in a loop

A model testing archives let an index with retention execute forged blocks up to the end of a partition. On the true chain it then created about 28 quarantine directories a second, and answered 503.

**Cause.** A tip that differs from the chain's removes the newest partition. Retention had just created an empty one, and did so again after each removal.

**Fix.** No partition starts above such a tip. `quarantines_a_full_partition_whose_last_block_differs_only_once` shows it.
