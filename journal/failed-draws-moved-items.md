# A failed draw moved 255 items first

A model testing load filled blocks with draws whose last item prize repeated an earlier one. They took ten times as long to execute as transfers, for the same fee.

**Cause.** `create_draw` moved each item as it checked it, and the failure then undid the moves.

**Fix.** It reads all prizes, assets and balances before the first write, in the order that gave the failures before. Before version 4 the balances are still checked last, because the deposit depends on the writes and its failure comes first.

**Test.** `failing_draw_moves_no_item`.

**Cost.** A successful draw reads each item twice.

**The surcharge.** An atomic group can create a valid draw and then fail, with the same work. In version 5, each item prize of a draw or a table after the transaction's first therefore costs a unit of space, and counts toward a [budget](prizes-starved-groups.md) of the block. A block then moves no more prizes than it could hold transfers: `block_moves_no_more_prizes_than_it_has_units_of_space`.

The surcharge is no part of the weight. Batches state that before the version of their block is known, and nodes of version 4 must compute the same. The first prize is free, so that the fee of an ordinary draw stays. A released client's default maximum has a margin of 24 state bytes for each prize, which covers the unit while space costs at most 24 times as much as a byte.

Groups of a valid draw with 255 items and a failing transfer, at 1,000 a second on four validators, took this CPU time for 20 MiB. Each figure is one run on a busy machine, so only the ratios compare.

| Build | Transfers | Failing groups |
| --- | --- | --- |
| Version 4, release | 0.34 s | 2.21 s |
| Version 5, debug | 0.47 s | 0.84 s |
