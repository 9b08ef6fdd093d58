# Prechecks and effects run the ledger's code

## Problem

Rust had the effect of each operation three times: in the ledger, in the SDK's precheck (380 lines) and in the CLI's display for a signer (316 lines). The copies differed from the
ledger. The precheck stopped at the first reference to a new record. The display omitted sponsors and tickets, and told the requester of a recovery of a new key, instead of the
recovered account.

## Options

| Option | Assessment |
| --- | --- |
| A trait for the state, with the operations generic over it | The first plan. Each access to packed rows, write sets and draw events would need a second implementation, and each new table a new method. It was not built. |
| A small whole ledger, with renumbered IDs | Every ID in a body and in a record needs a mapping in both directions. It was not built. |
| The real tables with their real counts, and only the proven rows | Chosen |

A subtree of empty leaves already takes no memory, and a table already reads its write set first. `PartialLedger` therefore inserts the proven records, and calls the function that a
block calls for a transaction. No operation changed, and execution has no new branch. Only the account keys were dense, at 64 KiB for each 2,048 accounts, so unwritten chunks now share one
allocation. The SDK now depends on the ledger crate.

## Effects without a node

A signer needs a result that holds at any later execution, and often has no node. Running the current state fails both. So the transaction runs in an assumed state: permanent fields
come from the records that were read, and balances, owners, listings and versions are whatever the steps require. `effects/dependencies.rs` then lists what rests on an assumption, such as
an unread royalty or the [seller of a public listing](unbound-sellers.md). An effect that could be worse is unknown, and one that could only be better has an omission.

The total size did not fall: the messages and the assumptions take about as many lines as the copies did. But neither can now compute an amount or an outcome by itself.

## Tests

A generator makes groups of all 18 operations of players, with references, key signers, sponsors and preconditions. The expected change is the difference between two states of a whole
ledger, so it shares no code with the computed one. The test requires each operation beside a sender, a cosigner and a sponsor, with and without records. CI runs 4,800 transactions.
One run of 360,000 passed too.

It found one fault. The assumed balances summed to 2^64 - 1, so the prizes of a cancelled draw overflowed a balance and panicked. Records of different heights can also hold the same
coins twice, so `PartialLedger` limits the sum.

TypeScript keeps its own simulation, and is tested against 268 of those transactions, chosen to cover each failure and each operation in each role twice. One run on 35,800 passed too.

The four operations on validators are not generated. No proof covers the registry, so Rust names their effects as omissions, and TypeScript computes none. Neither precheck knows a
buyer's earlier tickets, so the tests skip `account_limit_exceeded` in a draw that has sold some.
