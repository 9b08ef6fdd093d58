# A large winner's ticket list took quadratic time

A model acting as a game studio found it. A page took 65 ms with 12,000 wins, and 3 ms with 10.

**Cause.** Each entry decoded and scanned all wins of the account in its draw.

**Fix.** A page decodes them once for each draw, and orders them by ticket.

**Test.** `page_of_tickets_decodes_the_wins_of_a_draw_once`.

**Cost.** A page holds the wins of all its draws until it is complete.
