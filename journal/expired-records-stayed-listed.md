# Expired listings, offers and grants stayed listed

Models testing the API, the ledger and recorded histories paused a chain for a minute. The lists then kept records that the ledger refused as expired. Without a pause, one height could have two different pages of offers.

**Cause.** The index used the confirmed time, which lags after a pause, and read it separately from its ledger. The list of grants checked no time.

**Fix.** The ledger and the index call `has_expired`. The record index holds the timestamp of its own ledger. It moves listings out of its sets when that rises, and back when it falls, so a page scans no expired listing.

**Test.** `lists_agree_with_the_ledger_while_the_closing_time_lags`.

**Cost.** An expired listing keeps 16 bytes in the index until its item changes.

**The limit of grants.** In version 4, an expired grant counts toward the limit of 32 until the closing time reaches its expiry. In version 5, a new grant at the limit removes the first one that the timestamp has ended: `new_grant_replaces_the_first_expired_one_after_a_pause`. During a clock error, that ends one grant early, at the request of an owner who would otherwise have to revoke one. Merely not counting it would let a fall of the timestamp revive any number. The ledger keeps 8 more bytes for each grant in an index by account. No proof lists an account's grants, so a precheck at the limit asks an index.
