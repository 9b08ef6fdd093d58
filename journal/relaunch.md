# Continuing after a group is lost

## Problem

The beacon selects one group, and no timeout replaces it, since a replacement would let a group that withholds its signature choose between two beacons. If half of it is lost for good, the chain ends. The launch ceremony took only a list of balances, so a new chain would have dropped every item, ticket and bond, and renumbered the accounts.

## Options

None was measured; they differ in what must be trusted.

| Option | Result |
| --- | --- |
| An emergency block on the same chain, signed by a quorum | Half of a random group is about half of the set, so there is no quorum either. No trusted group could sign the new keys for light clients. |
| A new chain that keeps the heights and the history accumulator | Old draws would stay provable, but every reader of genesis assumes height 0, and each old beacon is bound to the old chain ID |
| A new chain from an exported file | One more format. Snapshots cannot be written at a tip of version 1, and an operator would verify the coordinator's file instead of its own data. |
| A new chain, with the ledger read from each operator's data directory | Chosen. The ceremony gains one field, which `inputs_hash` covers. |

## Bonds

The first design refunded every bond and debited a new one from the account of each registration's `owner_key`. That is theft: only the node's key signs a registration, so anybody could have bonded a stranger's coins and had them slashed. A registration must therefore reuse the identity of an old validator that is active or pending, and takes that validator's owner. The identity is copied into a new key directory, because a safety log belongs to one chain. Every signature and dealing is bound to its chain or ceremony, so the reuse creates no evidence.

The other bonds are refunded at once. Keeping them locked would need the old keys in the new registry, and evidence of another chain in its rules.

## Heights in the ledger

Four things refer to heights. The replay set is dropped, as no old signature is valid. A closed draw gets closing height 0. Finished draws are dropped, since their beacons are not the new chain's. Listing sequence numbers are reset: clients derive them from the height, so an owner could otherwise not cancel or reprice a listing until the new chain was as long as the old one.

## Published beacons

This design drew a closed draw again even if the old group had published the next beacon, since nothing final had used it. That was [a bug](relaunch-keeps-winners.md).
