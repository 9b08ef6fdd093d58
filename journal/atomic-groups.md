# Atomic groups

## Problem

Two players could swap items only by listing each at 1 coin. The first buyer could then cancel their own listing and keep both.
A player with no coins could not take a free ticket. The envelope of a group was already in the transaction format, but had no rules.
The options below were compared by reasoning unless a figure is given.

## Signatures

| Option | Assessment |
| --- | --- |
| Each signer signs its own operation and a group hash, as in Algorand | It repeats the header for each operation, and needs a replay entry for each. |
| Every signer signs the ID | The first plan. Several accounts may share a key, and that key may also be an admission key. A signature given for one role could then be copied into another role of the same transaction. |
| A cosigner signs the ID and its index | Chosen. The sender's signature is unchanged. |

A new account has no ID until its transaction executes. Letting a `key` cosigner act as the account that an earlier operation gave that key makes
onboarding and the first purchase one transaction, and the form check can still resolve every signer without state.

## Bounding the work

The first assumption was that a fee for each operation suffices. It does not, for three reasons.

| Cause | Worst case in a block of 20 MiB (computed) | Fix |
| --- | --- | --- |
| A block is limited in bytes, and an operation can take 4 | Over 2 million operations, against 280,000 without groups | A budget of `max_block_bytes / 128` further operations. The surcharge also counts towards congestion. |
| A failure pays for no state. A group could mint 10,000 items, or cancel a draw of 256 prizes, and then fail. | 2 billion discarded rows | Such an operation must be the last, and checks everything before it writes. |
| The form check decompresses each new key, and ran before the check of payment | 600,000 decompressions, unpaid | Execution checks the form after payment and the budget. |

Two other fixes for the second row were rejected. Charging discarded work to a block budget lets a few coins exhaust it for everybody.
Charging a failed group for its state lets one cosigner cost the payer 320,000 coins.

A group beyond the budget is a no-op and not a failure, so its signers need not sign again. An account can spend the budget with about 1.5 MB,
and so delay other groups. That costs as much as a full block, and raises the price as fast. Lanes have no separate shares of this budget.

A block that spends the budget on transfers to uniformly chosen accounts took 168 ms (`measure limits`, one run on a loaded machine).

## Receipts

A list inside `Outcome` would have removed `Copy` from a type that about 60 files use. The list is a further optional field of the receipt, which the leaf omits
when it is absent, so plain leaves are unchanged. The history checker and two tests hashed a receipt's whole encoding instead of its leaf, and had to be corrected.

## Testing

The independent model got its own rollback, and a seeded test compares both on 57,000 random transactions. Its first complete run found that a block did not
commit the collection table, so the state root ignored collections.

## Cost for plain transactions

`measure 15000 3 120`, before and after commit 3b9fefd. A transaction stays at 84.8 bytes, and resident memory went from 219.7 to 220.8 MiB.
CPU time was useless on the shared machine: the medians of nine runs each were 74 to 126 ms before and 73 to 124 ms after.

Callgrind counted the instructions of 16 blocks. Those of SHA-256 are equal. All others rose from 4,009 to 4,100 million, which is 2.3%, or 380 for each
transaction.
