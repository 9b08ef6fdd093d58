# The market in the replay and in the load

## Problem

The replay refused every market transaction, so `bench` failed on a devnet with `--demo`, and no fault schedule sent one.

## Replay

It was written from the specification and the wire types, without reading the ledger's execution code. It still shares the form check and the list of required preconditions.

| Option for atomicity | Result |
| --- | --- |
| All checks before the first write, as in the other operations | A metered fee is known only after the writes, so each operation would need a second function that predicts them. |
| A savepoint for each transaction that uses the market (chosen) | It reuses the undo log of groups. The default mix takes no savepoint. |

The final check compared three table roots. It now compares twelve, so it covers every holding, table, play, offer and grant without further reads.

Four generators compare receipts, roots, prices and state size after each block. With 300 seeds each, they found three differences, and none was a defect of the ledger:

| Difference | Cause |
| --- | --- |
| A plain `BuyItem` of a listing with terms | The replay missed a sentence of the specification. |
| `CommissionTooHigh` in a listing by the issuer | The specification did not say that the royalty is then 0. |
| One `AcceptOffer` whose commission goes to the seller | It did not say that the royalty rule needs several operations. |

The ledger's own two generators showed the last one only from seed 29, since most of their groups fail early. The other two therefore build trades that pass their own checks.

## Load

A quarter of the extended mix uses the market. In virtual time, 99.7% of those requests apply, or 97.8% across a pause of 20 s. For one seed, 18,000 requests of the default mix and their outcomes have the same hash as before.

A request under a revoked or expired grant gets no receipt, and would count as infinitely late. So a grant that signs has one request in flight and a lifetime of a year. Grants that soon expire sign nothing. Only the differential tests cover the race of a request with a revocation.

## The most expensive block

The earlier [measurements](prize-tables.md) lacked grants, and asset prizes of draws. I expected the latter to take 3 s, because a settlement creates holdings outside the block's limit on new state. These are CPU times of three runs of `measure market` at `50b7695c`, on four cores of a busy machine:

| Block | Time |
| --- | --- |
| Both closing budgets of asset prizes | 0.59 to 0.73 s |
| 259,000 transfers that each create a holding | 1.6 to 1.9 s |
| Those prizes and 262,000 such transfers, the worst | 1.8 to 2.4 s |
| 163,840 first revocations | 0.71 to 0.97 s |
| 54,613 first grants | 0.61 to 0.79 s |
