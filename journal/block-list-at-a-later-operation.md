# A block's list failed at an operation of a later release

**Found by** a developer who fixed the same failure in histories and events.

**Symptom.** In the Rust SDK, one transaction with an unknown operation failed the whole page of `List::for_block`, and `get_unverified_transaction` treated a correct node as faulty.

**Cause.** Both decoded a `TransactionEntry` strictly.

**Fix.** Both return an `ExecutedTransaction`, which is `Other` with the ID and the height for such a transaction. A variant of `Operation` for unknown names would have kept the types, but that enum also defines the signed encoding.

**Cost.** A caller matches the result, or calls `into_known`.

**Test.** `list_of_a_block_and_a_lookup_report_a_later_operation`, which was an expected failure before.
