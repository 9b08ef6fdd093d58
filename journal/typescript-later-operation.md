# `getTransaction` failed for an operation of a later release

A model checking the known limits renamed `transfer` in a node's answers. Lists and events read the transaction as `other`, but `unverified.getTransaction` used the strict parser.

It now uses that of the lists, so its result has a `kind`, which TypeScript programs must check. `a transaction of a later release is read as other` shows it.
