# Retained blocks without proofs

A model testing the API sent a burst of large blocks, which ended a block segment early. From then on the three logs had different
segment boundaries. Each was pruned at the same height but by whole segments, so the node answered 410 for the history entries of blocks that it retained.

The results and history logs are now pruned at the first height that the block log really keeps. The history also keeps the record before it, which
that height's beacon needs, and a snapshot sync stores the snapshot's 32 records for the same reason. A missing record of a retained height gets 503.

This costs up to one more segment of each log. At first that segment was served too, so the lowest provable height depended on segment boundaries, and two tests
that expect 410 for the first heights failed. Clients now get history entries from exactly the height before `oldest_height`, or from where the index needs them.

`prunes_no_record_of_a_height_whose_block_it_retains` failed with the results pruned at the requested height. The tester's script no longer shows the bug.
