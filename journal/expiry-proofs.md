# Proving that a transaction has expired

## Problem

A client that is told "expired" signs the operation again. If the node lied, the operation executes twice.
The answer therefore needs a proof, which should remain checkable against any later state certificate.

## Options

Only option 4 was built. Sizes are arithmetic for 15,000 transactions in a block, and the assessments are
reasoning.

| Option | Proof size | Assessment |
|---|---|---|
| 1. Trust the node, or several nodes | 0 | 30% of the nodes may lie, and a client reaches few. |
| 2. Sort each block's receipts by ID, and prove absence from all 61 blocks of the window | About 55 kB, plus history paths | Needs the results of 61 blocks, and a second order besides that of execution. |
| 3. Keep the replay set in a Merkle tree, and prove absence at the expiry height | About 1.3 kB | 58 MB of tree nodes. The ID leaves the set at once, so a node must keep old versions of the tree. |
| 4. Commit to the sorted IDs that retire at each height | About 1.8 kB | Two adjacent leaves with 14 siblings each, and a history path of 20. Needs the results of one block. |

## Decision

Option 4. An ID covers its expiry `e`, and the transaction can execute only at heights up to `e`. Block `e`
retires IDs after executing its own transactions, so its list holds exactly the included transactions with
that expiry, failed ones too. Absence from the list is final.

The replay set already holds each expiry's IDs in sorted order, so the only extra work is one tree for each
block. The receipt tree and the retired tree together took a measured 6 to 11 ms. Both roots go into the
history tree, which makes receipts and expiries provable from the newest state, at 144 bytes of memory for
each block (2.5 MB a day with 5 s rounds).

The verifier must compute the ID from a body with expiry `e`, and check that the history leaf has index
`e - 1`. Every ID is absent from the list of any other height.
