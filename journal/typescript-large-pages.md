# A valid page exceeded the TypeScript SDK's response limit

A model testing the clients listed 200 groups that each create 15 prize tables. Their JSON took 11 MB, so the SDK blamed correct nodes at its limit of 8 MiB, which predates the market.

The limit is now 16 MiB, which holds 200 transactions at 20 times their encoded size. A faulty node can thus make a read buffer twice as much. `reads a page as large as 200 of the largest transactions` shows it with a padded page.
