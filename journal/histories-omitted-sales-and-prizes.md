# Histories omitted some sales, and the prizes of plays

Three models testing the market sold an item for 0 units of an asset, and found no entry in the seller's history. No history had a play's prize.

**Cause.** A sale was filed under its seller only through the credit, and the ledger records no credit of 0 units. Plays were stored only in their own lists.

**Fix.** A transaction is filed under both owners of every ownership change in its trace. Each prize of a play is an entry of the kind `prize`. When a node opens an older partition, it derives both from that partition's trades and plays, so a pruning node needs no block.

**Rejected.** A new `kind` would be cleaner, but the released Rust client then fails on the whole page. It also requires `draw`, which therefore holds an ID that no draw has. Merging the list of plays into each page would scan any number of losing plays.

**Tests.** `histories_have_every_change_of_an_owner_and_every_prize_of_a_play`, `completes_an_older_history_without_its_blocks`.

**Cost.** Two keys for each prize of a play, and one for each block. The first start reads all trades and plays, and serves no history meanwhile. Released clients show such a prize with the draw 9007199254740991.

**Returned prizes.** The return of an unsold prize to its creator was in no history either. It is now an entry of the kind `return`: `history_has_the_return_of_each_unsold_prize`. Released clients fail at a new kind, and would show an entry of the kind `prize` as a win. A node therefore sends these only for `returns=true`, which both SDKs request, and omit for a node that refuses it.

**Returns in an older index.** Its heights at first stayed without returns. A partition holds no record of a returned item, or of a closed table's stock, and a return's slot depends on the items before it, so the partition alone determines neither. The idle follower now executes those heights again, and records its progress in each partition: `older_history_gains_the_returns_of_each_block_that_the_node_can_execute`. That costs a second state in memory, and on an archive one replay of the chain, during which pages lack the returns that it has not reached. A pruning node has no state from which to execute the heights below its oldest snapshot, so those stay without returns.

**A lost block.** A model testing that replay damaged one early block at every node. The replay waited for its repair without end, so the returns above an intact snapshot never appeared. Skipping to that snapshot would lose the returns below it for good, even after a late repair, because the progress is one height. I had concluded that a fix must record ranges. It need not, since inserting a return twice is harmless: while the replay waits, a second one runs from the next stored state and records nothing. That costs a third state in memory until it ends, and is repeated at each start while the block is missing. The test is `older_history_gains_the_returns_above_a_lost_block_and_the_others_after_its_repair`.
