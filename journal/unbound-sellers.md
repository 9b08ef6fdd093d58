# The net effect assumed the current owner

A model testing the clients had a player sign a group in which the proposer bought the player's publicly listed item, and the player gave a second item. `sign` and `/sign` showed
50,000 coins. An accomplice then bought the listed item and listed it again. The group applied, paid the accomplice, and took the second item. In a variant the player was the
buyer of its own item: +100 was shown, and -49,900 happened.

## Cause

`buy_item` names an item and a price, and no seller. The computation took the seller from the current state, although its purpose was a result that holds in every state.

## Fix

The effect on the current owner of such an item is unknown, so `sign`, `inspect`, `predictEffect` and `/sign` refuse it. A `list_item` step in the group binds the seller, and is
the way to write that sale. Showing the worst case was the alternative, but a display of "nothing" for a sale that normally pays would not be its net change either.

The effect on every other account stays. Such an account becomes the seller only by acquiring the item and listing it at that price itself.

The same review found that `predictEffect` omitted a listing at the item's current price. It now reports each listing that a step makes.

## Tests

`promises_no_proceeds_from_a_public_listing`, `the net effect does not depend on a public listing of the account`, and a case of `a request that cannot be revoked, computed or verified is not offered`.
Both reproductions needed the signature. In copies that accept only this refusal instead, the command and the page refused on real nodes.
