# A transfer that was signed under version 3 took a repurchased item

**Found by** a model testing the known limits, on real processes.

**Symptom.** An owner signed a transfer under version 3, sold the item and bought it back. After the upgrade to version 4, the old transfer applied. Burns and item prizes behaved alike.

**Cause.** Version 4 lets a transaction omit the precondition of an item at version 0, because no change of owner restores that version. Version 3 did restore it: it reset the same field whenever an item passed to another account.

**Fix.** The first block of version 5 after a block of version 3 or lower gives version 1 to each item of an account that has version 0. Every old signature then fails with `PreconditionRequired`, whatever its expiry. The state does not show which items have moved, so all are treated alike.

**Options that were dropped, without being built.**

- Requiring a precondition for 17,280 heights after the upgrade changes no record. However, released clients omit the precondition at version 0, so their transfers would fail for a day. Both SDKs' prechecks would also need the height of the upgrade.
- Telling old transactions by their expiry fails, since an old one can be submitted in its last heights.
- The same migration at a signalled activation would fail pending transactions and delay a running chain. With the default notice period of 51,840 heights, the old signatures have expired by then.

**What remains.** A chain that the previous release upgraded stays exposed for 17,280 heights after its first block of version 4.

**Cost.** Each such item takes 8 more bytes of memory, as a traded one does, and the first block rewrites and hashes the item table. That took 2.6 to 2.9 s for 5 million items, in three runs of a test build on a busy machine. A pending transfer of version 3 must be signed again, also for an item that never moved.

**Tests.** `signature_of_version_3_takes_no_repurchased_item_after_the_upgrade`, `agrees_with_ledger_on_the_item_versions_after_an_upgrade`, and the upgrades of the stored chains after each height.
