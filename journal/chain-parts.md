# Splitting the chain into parts

## Problem

`Chain` had 19 fields and 185 methods in 28 files. Any method could reach any field, so the import check saw none of its dependencies. The API's `Backend` had 27 methods, which forced one type to answer every subject.

## Options

| Option | Result |
| --- | --- |
| New types behind forwarding methods | No caller changes, but every method exists twice, and `Chain` keeps its whole interface. |
| One crate for each part | Enforces the dependencies, but makes the recent-block index and the pending set public. |
| Types with their own fields, which `Chain` exposes | Chosen. Callers write `chain.head` or `chain.stored`. |

`ProofService` depends on `Mempool` and `StoredChain`, and all three on `ChainHead`.

Admission and receipts formed a cycle: a repeated submission needs its old status, and a receipt query needs the pending set. Admission now takes the search as a function. The publication of a state stayed in `Chain`, because it must change the head and the pending set under one lock.

`Backend` became a struct of six trait objects. With supertraits, one type would still have implemented them all.

The 172 tests of the chain passed without a changed assertion.
