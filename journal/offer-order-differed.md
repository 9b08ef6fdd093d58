# The order of offers differed between nodes, and ignored the issuer

A model testing the API burned an edition and restarted one index. A traversal of its offers across two nodes then skipped or repeated entries. A model testing recorded histories found an issuer's offers in the wrong order.

**Cause.** A rank always subtracted the royalty, which a rebuild no longer finds for a burned item, and which an issuer does not pay.

**Fix.** A burned item has no offers in this list, since nobody can accept them. An offer with a royalty has a second rank for the issuer. The cursor states its rank, so a traversal keeps its order when the owner changes.

**Tests.** `lists_no_offer_for_a_burned_item`, `orders_the_offers_for_an_issuer_without_the_royalty`.

**Cost.** One more key for each offer with a royalty.

**Beside the first release of version 4.** Its nodes read a cursor of the issuer's order as an earlier position in their own, and repeated offers. They accept any 128 bits, and no position in their order leaves the same offers. Before version 5 that cursor therefore has a 33rd digit, to which they answer 400, and a client asks another endpoint: `only_a_node_with_the_order_of_the_issuer_parses_its_cursor`. The cost is that the released Rust client cannot parse such a page until version 5. Keeping the old order until then was rejected, since it names the wrong best offer.
