# Valid pages exceeded the limits of clients

Models testing the API and the ledger won 300 prizes in an asset with one purchase, after which no TypeScript client could read that account's tickets. A model testing the clients made a page of 200 groups take 11 MB.

**Cause.** `won_assets` had one element for each prize, and a page was bounded only by its number of entries.

**Fix.** `won_assets` has one total for each asset, and so at most 257 elements. A page of past events, draws or prize tables ends once its JSON reaches 1 MiB. The node measures the JSON, since a factor on the stored size would be a guess.

**Tests.** `sums_the_prizes_of_tickets_by_asset`, `ends_a_page_of_large_transactions_at_its_size_limit`.

**Cost.** Those entries are serialized twice.
