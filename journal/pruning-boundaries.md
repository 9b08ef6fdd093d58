# Retained blocks without proofs

A model testing the API sent a burst of large blocks, which ended a block segment early. From then on the three logs had different
segment boundaries. Each was pruned at the same height but by whole segments, so the node answered 410 for the history entries of blocks that it retained.

The results and history logs are now pruned at the first height that the block log really keeps. The history also keeps the record before it, which
that height's beacon needs, and a snapshot sync stores the snapshot's 32 records for the same reason. A missing record of a retained height gets 503.

This costs up to one more segment of each log. `pruning_node_refers_to_an_archive_for_old_heights_and_draws` expected the first history segment to
be gone while block 33 was retained, so it now runs five blocks further.

`prunes_no_record_of_a_height_whose_block_it_retains` failed with the results pruned at the requested height. The tester's script no longer shows the bug.
