# A thousands point divided a price by 1,000

A model that read public bug reports of other ledgers tried `item list --price 250.000`. The item was listed for 250 coins, and sold. `parse_amount` dropped trailing zeros before it counted the decimals.

It now counts every digit after the point, so the command refuses that price, and `5.0` for coins as well. Listings, offers, tables and asset commands print the amount as they have read it.

With three or more decimals, `250.000` is a valid amount of 250. Refusing the pattern there was considered and not built: it is the form in which an asset with three decimals prints its own amounts, and `1.125` has no other spelling.

The tests are `refuses_thousands_separators` and `refuses_a_thousands_point_and_prints_the_price_that_it_signs`. A script that passes surplus zeros must drop them.
