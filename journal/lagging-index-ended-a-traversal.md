# A lagging index ended a traversal early

A model testing the clients listed an account's 150 items while one of two archives lagged by seconds. It got 50 or 100 and a normal end, because the lagging node answered the second page.

**Cause.** The cursor of a list of current records held only a position, and no page raises a client's verified height.

**Fix.** The cursor of a list in the order of IDs holds its page's height, which the node treats as `min_height`. A node below the height of any cursor also denies no account, item or collection.

**Lists by price.** Released Rust clients parse a cursor as 128 bits, and a price takes 64. The first release of version 4 would read a height in the other half as an ID, and silently skip entries, so the first fix left these lists out. That release stops at version 5. From then on, the cursors of listings by price and of the best offers hold a height of 30 bits beside an ID of 32. Beyond either limit they omit the height. Variable-length integers were dropped, since a price with 18 decimals leaves too little space.

**What the node cannot fix.** The cursors of validators, groups and DKGs are documented as IDs, and released clients parse them as 32 bits. For those lists the SDKs pass `min_height`. A rule by the clock, under which a node would serve a later page only with a fresh block, was rejected as a guess.

**Tests.** `lagging_node_refuses_the_cursor_of_a_later_page`, `lagging_node_refuses_the_cursor_of_a_price_from_version_5`, `lagging_node_refuses_the_cursor_of_an_offer`, and `known_issue_lagging_node_serves_the_cursor_of_a_validator`.

**Cost.** A node of the first release of version 4 answers 400 to a cursor with a height. Clients then ask another endpoint.
