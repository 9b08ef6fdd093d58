# The scrub never left the snapshots

A model testing large states damaged an archive's block, which stayed undetected for 24 snapshot intervals. The scrub read the snapshots first, at 4 MiB/s, and always found a newer one. By default that starts at 2.5 GB.

A pass now reads only the snapshots that exist at its start. It also shortens its delays so that they add up to at most 30 days for the records, which costs a large archive more disk reads. That bound has no test.

`finds_a_damaged_block_while_snapshots_appear_faster_than_it_reads_them` tests the order.
