# What a signer gains and loses

## Problem

A model testing the explorer signed a sale for 50,000 coins that paid 0, because of a royalty of 100%. It also signed a "swap" whose later steps bought the
received item back for nothing. `transaction inspect` showed the same gross steps.

## Fix

`inspect` and `sign` now show each requesting account's net change of coins, items and listings, or fail.

The precheck's simulation looked reusable, and is the wrong tool. It stops at the first step that refers to a new record, and it reports a failure of the current
state, although the proposer can change that state after the signature. It also needs a node for every file.

A group applies whole or not at all, so the command assumes that every step succeeds and sums their effects. A step that needs ownership reveals the owner. What
remains to be read is immutable: a royalty, and a ticket price. Payments and swaps therefore need no node. The exception is the seller of an item that an earlier
transaction listed. The first version read it from the current state, which [showed proceeds that were never paid](unbound-sellers.md).

One trap showed while writing it. IDs are predictable, so a step can name by its number an item that an earlier step mints. If a group mints and names an item
that does not exist, its effect is unknown.

## Cost and limits

A private sale needs a node, or `sign --no-precheck`. A deposit and a bond depend on the state, so they are named in `not_included` and not summed.
The command knows the ledger's rules for coins and items a second time, and a new operation must extend its exhaustive match.

`shows_the_net_effect_after_royalties_or_refuses` compares the shown proceeds with the ledger's balance, and
`applies_the_royalty_of_an_item_that_the_group_mints` covers references. Both fail with the previous release.
