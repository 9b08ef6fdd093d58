# Each proof of a past balance hashed every account

A model testing large data requested statements with different end heights from an archive with 20 million accounts. They timed out.

**Cause.** The index cached the account table of one height. Any other height rebuilt it, and so did every request that arrived while another held the table.

**Fix.** Requests take turns with one table, and move it to their height. That rehashes only the accounts which the blocks in between have changed or created. The root is compared with the state's, as before.

| Option | Assessment |
| --- | --- |
| A table for each height | 320 MB each, and the first request of each height still hashes everything. |
| Revert the changes in a clone of the ledger | It copies a tree node of 128 accounts for each change. |
| Store the upper levels of the tree for each block | It bounds every proof, but changes the format and does nothing for an existing index. |
| Move one table | Chosen. |

**Tests.** `balance_proof_of_another_height_hashes_only_the_changed_accounts` bounds the cost, and `proves_balances_at_heights_in_any_order` checks the proofs.

**Cost and limit.** The first request within a minute still builds the table. So does a height that differs from the previous one by more changes than the table has leaves, which is an eighth of the accounts. A request waits up to 10 s for its turn, and then gets 503. I did not repeat the run with 20 million accounts.
