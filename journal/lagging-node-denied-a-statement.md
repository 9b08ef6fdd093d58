# A lagging node denied the account of a statement

A model testing the API asked a cut-off node for a new account's statement with an earlier `to_height`, and got 404 `not_found`.

**Cause.** Such a statement never changes, so the route skipped the check that the node is synced, also for a denial.

**Fix.** The route repeats a denial as a read of current state, as that of a transaction does.

**Test.** `unsynced_node_serves_a_closed_statement_and_denies_no_account`.

**Cost.** A second read for an unknown account.
