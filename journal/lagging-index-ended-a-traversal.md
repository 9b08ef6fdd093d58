# A lagging index ended a traversal early

A model testing the clients listed an account's 150 items while one of two archives lagged by seconds. It got 50 or 100 and a normal end, because the lagging node answered the second page.

**Cause.** The cursor of a list of current records held only a position, and no page raises a client's verified height.

**Fix.** The cursor of a list in the order of IDs holds its page's height, which the node treats as `min_height`. A node below the height of any cursor also denies no account, item or collection.

**What the node cannot fix yet.** Released Rust clients parse a cursor as 128 bits, which a price and an ID fill. A variable-length encoding would fit in practice, but the first release of version 4 would read it as another position and silently skip entries. The cursors of validators, groups and DKGs are IDs. For those lists the SDKs pass `min_height`. A rule by the clock, under which a node would serve a later page only with a fresh block, was rejected as a guess.

**Tests.** `lagging_node_refuses_the_cursor_of_a_later_page`, and `known_issue_lagging_node_serves_the_cursor_of_a_price`.

**Cost.** A node of the first release of version 4 answers 400 to a cursor with a height. Clients then ask another endpoint.
