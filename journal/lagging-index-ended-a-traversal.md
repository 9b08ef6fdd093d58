# A lagging index ended a traversal early

A model testing the clients listed an account's 150 items while one of two archives lagged by seconds. It got 50 or 100 and a normal end, because the lagging node answered the second page.

**Cause.** The cursor of a list of current records held only a position, and no page raises a client's verified height.

**Fix.** The cursor of a list in the order of IDs holds its page's height, which the node treats as `min_height`. A node below the height of any cursor also denies no account, item or collection.

**Lists by price.** Released Rust clients parse a cursor as 128 bits, and a price takes 64. The first release of version 4 would read a height in the other half as an ID, and silently skip entries, so the first fix left these lists out. That release stops at version 5. From then on, the cursors of listings by price and of the best offers hold a height of 30 bits beside an ID of 32. Beyond either limit they omit the height. Variable-length integers were dropped, since a price with 18 decimals leaves too little space.

**Validators, groups and DKGs.** Their cursor was an ID of 32 bits. From version 5 it is a number of 53 bits: a flag, a height of 28 bits and an ID of 24. A plain ID is still accepted. The released TypeScript SDK passes the number on unchanged. The released Rust client fails to parse a page that has a successor, which is an error and no short list. A height modulo a few bits would have fitted 32 bits, and was rejected as a guess, like a rule by the clock.

**Ticket lists.** I first called this unfixable, because clients compute the cursor as an index, and the released Rust client parses `next_cursor` as 32 bits while it verifies a draw. But such a client always sends an index. From version 5, a request without a cursor, or with one that holds a height, gets the cursor of the other lists, and an index gets an index. Refusing only a cursor beyond the node's list would have been simpler, and would still have dropped the purchases between two lagging heights.

**What the node cannot fix.** Before version 5, a node of the first release reads every bit of these cursors and of those by price, so none can hold a height. Both SDKs and the CLI pass `min_height` in a traversal, and compare a ticket list with the draw's proven `purchase_count`.

**Tests.** `lagging_node_refuses_the_cursor_of_a_later_page`, `lagging_node_refuses_the_cursor_of_a_price_from_version_5`, `lagging_node_refuses_the_cursor_of_an_offer`, `lagging_node_refuses_the_cursor_of_a_validator`, and `lagging_node_refuses_the_cursor_of_a_ticket_list`.

**Cost.** A node of the first release of version 4 answers 400 to a cursor with a height. Clients then ask another endpoint. That node converts the whole cursor to an ID, so no encoding of a height passes it. The alternative is to omit the height until version 5, which trades that error for the short list.
