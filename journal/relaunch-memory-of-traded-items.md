# A relaunch needed six times a validator's memory

A model testing the operator's tools measured 1,055 MiB in `genesis finish` for 8 million traded items, against 194 MiB for a validator.

`create_successor` resets the version of each traded item, and committed only at the end, so the write set held every such row. It now commits after each 4,096 rows, as the additions do. The genesis is the same. The previous state stays in memory meanwhile, so the items still need twice their size. The test is `relaunch_allocates_less_than_40_bytes_for_each_traded_item`.
