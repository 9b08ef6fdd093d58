# `inspect` omitted an item that its buyer already owned

A model testing the clients gave a seller a group that buys its own listed item and transfers it away. `inspect` and `sign` showed a cost of the price and no item given. The group applied, and the seller lost the item.

**Cause.** Without the item's record, the effects assumed another previous owner, so the purchase and the transfer cancelled out. [A fix for executed purchases](misread-client-inputs.md) had extended that assumption to commands with a node.

**Fix.** A buyer's effect is unknown if the seller is unknown and the buyer does not keep the item. With a node, only a transaction of one step ignores that its buyer is the owner.

**Cost.** Signing a group that buys an item and passes it on needs a node. With a node, `inspect` reports an unknown effect for an executed purchase of several steps, whose buyer now owns the item. The state is that of a request that would sell the signer its own item.

**Test.** `effect_is_unknown_if_the_buyer_may_own_an_item_that_it_passes_on`.
