# The cache of results ignored winners

## Problem

A model testing the API settled 44 draws of 12,000 winners in each block, from one account. Every node grew by 8.1 MiB a block for 128 blocks. A validator limited to 700 MiB aborted, and aborted again at its restart, which loads the same results.

The cache counted receipts and retired IDs, and such a block has few. A review found the same unit in other places.

## Fix

One function computes the heap size of a block's results, and destructures them so that a new field cannot be forgotten. The cache keeps 12 MiB, or two blocks.

| Other site | Change |
| --- | --- |
| The one block that a client last loaded | It is retained from 512 KiB of that size, so the event pages of a settlement decode it once. |
| The cache of ticket lists | It counted purchases, and never expired. It is removed, since the slot above now covers it. A long list is loaded again after each block. |
| A peer's request for one chunk | It loaded the whole record. It now verifies the checksum with a buffer of 1 MiB, and reads ranges. |
| The receipt search counts reads, and not bytes | Unchanged. It holds one block at a time, and a limit on bytes would end more searches as `unknown`. |
| A large record is decoded with all winners and purchases | Unchanged. The settlement budgets bound them, and they now count towards the cache. |

## Tests

`counts_winners_towards_the_size_of_results` and `serves_chunks_without_holding_the_record`. On real nodes, the validator limited to 700 MiB survived the same load (one run).
