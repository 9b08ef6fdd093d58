# A mint was missing from the issuer's effects

A model testing the clients wrote a request that paid an issuer 500 coins, and minted its whole supply for a third account. `inspect` and `sign` showed only the coins.

**Cause.** An item counted as given only if it had a previous owner.

**Fix.** What an account mints for another counts as given, and `not_included` names the use of supply. It also names a validator's exit, the other step that cost something and appeared nowhere.
`shows_an_issuer_the_editions_that_it_mints_for_another_account` and the finder's script show it.
