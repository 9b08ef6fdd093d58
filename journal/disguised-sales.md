# Sales that a group disguises

## Problem

A model auditing the promises [sold an item without its royalty](promise-audit.md) in one group: the seller gave it away, and the buyer bought a worthless item of that seller. The guard counted only `Transfer` as a payment,
and the promise was narrowed instead of the rule being fixed.

## Rule of version 3

A group fails if an account sells an item with a royalty on the group's own terms, and receives a transfer, a price or ticket revenue that pays no royalty to that collection. [The specification](../docs/spec/ledger.md#royalties) lists both kinds of operations.

The simpler rule, that no seller of such an item receives any other payment, would fail a buyer who takes two public listings of one seller. A listing from before the group is therefore exempt: anybody could have bought it at that price.

The cost is that a private bundle of several collections, or of a collection's item and a plain one, needs separate groups. Its price could be split at will.

## What no rule can close

The ledger sees neither that two accounts have one owner, nor that two transactions are one deal. A payment to the seller's second account looks like a marketplace's commission, a separate payment like any transfer, and an existing draw with one ticket like any small
draw. Closing those would mean forbidding gifts, swaps and prizes.

## Prizes and other royalties

A model testing version 3 paid the seller's own account in one group in two more ways: by the coin prize of a new draw whose only ticket the seller buys, and by the royalty of the buyer's purchase from itself in a collection that the seller issued.
The guard tracked neither coin prizes nor issuers. Both are payments now, and so is a revenue share, which the report did not name. That covers every credit that a group's own operations direct to another existing account:
a transfer, a price, a royalty, ticket revenue and a prize. Refunds and deposits only return an account's own coins, and `CreateAccount` pays a second account.

The cost is that an issuer cannot sell another collection's item privately in a group that also resells one of its own collection. A ticket of an existing draw is no payment, or a seller could not spend its proceeds on a public draw.
A draw that the parties prepared is a second transaction, which could as well have been a transfer.

`group_cannot_pay_the_seller_through_a_coin_prize` and `group_cannot_pay_the_seller_through_another_royalty` run under both versions.

## Evidence

`group_cannot_pay_the_seller_through_another_item_or_a_ticket` has five disguises, which version 2 applies, and four groups that must still apply. The ledger and the Rust precheck share `RoyaltyGuard`.
No state proves the protocol version, so a precheck asks a node for it, only if the two versions give different results. A lying node can then cause the refusal of such a group, and of no other.
On a devnet, both groups applied before the change, and now fail with `royalty_bypassed`.
