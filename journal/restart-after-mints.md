# A restart after bulk mints needed six times the memory

A model testing the API minted 8 million editions after a snapshot. The node ran in 138 MiB, and needed 852 MiB to restart. Under a limit of 600 MB it aborted at every start.

A replay defers state roots, and keeps the changed rows in write sets until it hashes them. It bounded those sets by counting transactions, but one mint writes 10,000 rows. The ledger now counts the rows themselves, and `State::needs_roots` ends the deferral at 500,000. `few_transactions_with_many_editions_end_the_deferral_of_roots` shows it.

Only accounts and items are deferred, so no other operation escapes the bound. A replay of ordinary traffic, which changes up to two rows for each transaction, hashes up to twice as often. That cost was not measured.
