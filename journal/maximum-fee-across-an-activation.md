# The default maximum fee omitted the surcharge of the next version

A model testing the clients noticed by reading that a draw or a table with item prizes, signed under version 4, can be included under version 5, which charges a unit for each item. The margin on the price of new state covers that at the default prices. At a high price of space, nodes would refuse the transaction until it expired.

Both SDKs now compute the default maximum with the latest version. The quoted fee is still that of the chain's version, and a maximum is never paid unless a block charges it.

The tests are `quote_has_the_surcharge_for_item_prizes_only_in_version_5` and its TypeScript counterpart in `protocol-versions.test.ts`. The latter compared the frozen maximum of a salted call with version 4's default, and now states that number.
