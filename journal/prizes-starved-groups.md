# Draws with many item prizes starved atomic groups

A model testing protocol version 5 sent 400 failing draws a second, each with 256 item prizes, to four validators. That is a twelfth of a block's weight. Other accounts sent groups of two transfers with a validity of four blocks. The nodes accepted 79, and 26 of them expired. On version 4 all 79 applied.

**Cause.** The [surcharged prizes](failed-draws-moved-items.md) used the block's budget of further group operations. The weight of batches keeps groups below that budget, but does not count prizes. Once 643 such draws had run, each later group of the block was a no-op, whatever it offered to pay.

**Fix.** Prizes have a budget of their own, of the same size, in the ledger and in the replay. Version 5 was not released yet.

**Tests.** `exhausted_budget_of_item_prizes_leaves_that_of_groups`, and `agrees_with_ledger_on_a_group_after_the_budget_of_item_prizes` for the replay. Their first versions passed without the fix, because their group had as many signers as operations and so used no budget.

**Cost.** A block can now spend both budgets. Before, it could spend the prizes' beside a full block of transfers. The difference was not measured.

**Limit.** The draws beyond the budget are still no-ops, and so is another account's draw with several item prizes in that block. Nodes route them again, so the blocks of that run grew from 1.7 to 7.3 MB in 40 s, while the price of space rose fourfold.
