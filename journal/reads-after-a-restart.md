# Current reads went backwards after a data loss

A model that recorded histories gave one node a clock that was 0.9 s slow, with rounds of 500 ms and a tolerance of 1 s. After a restart with an
empty disk, the node served the height before the one that it had just served, in 19 of 36 restarts.

A node counts as caught up at the first block whose timestamp is at or after its start. But timestamps can be ahead of its clock by the
tolerance, so that block could already have had a child before the restart.

A child is at least one round newer than its parent, and a synced node serves no block beyond the tolerance. The timestamp must now exceed the start
by the tolerance less one round. With the default rounds of 5 s, that margin is 0. With short rounds, a node is synced up to 1 s later.
Waiting for the restart fence was the other proposal; an observer has none.

`is_not_synced_at_a_block_whose_child_it_may_have_served_before_its_start` shows it. The finder's 12 restarts no longer go backwards.
