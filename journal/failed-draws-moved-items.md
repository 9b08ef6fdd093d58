# A failed draw moved 255 items first

A model testing load filled blocks with draws whose last item prize repeated an earlier one. They took ten times as long to execute as transfers, for the same fee.

**Cause.** `create_draw` moved each item as it checked it, and the failure then undid the moves.

**Fix.** It reads all prizes, assets and balances before the first write, in the order that gave the failures before. Before version 4 the balances are still checked last, because the deposit depends on the writes and its failure comes first.

**Test.** `failing_draw_moves_no_item`.

**Cost.** A successful draw reads each item twice.

**Open.** An atomic group can create a valid draw and then fail, with the same work. Only a surcharge for each item prize prices that, and it changes a validity rule: `known_issue_item_prizes_have_no_surcharge`.
