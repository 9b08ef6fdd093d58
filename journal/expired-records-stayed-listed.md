# Expired listings, offers and grants stayed listed

Models testing the API, the ledger and recorded histories paused a chain for a minute. The lists then kept records that the ledger refused as expired. Without a pause, one height could have two different pages of offers.

**Cause.** The index used the confirmed time, which lags after a pause, and read it separately from its ledger. The list of grants checked no time.

**Fix.** The ledger and the index call `has_expired`. The record index holds the timestamp of its own ledger. It moves listings out of its sets when that rises, and back when it falls, so a page scans no expired listing.

**Test.** `lists_agree_with_the_ledger_while_the_closing_time_lags`.

**Cost.** An expired listing keeps 16 bytes in the index until its item changes.

**Open.** An expired grant counts toward the limit of 32 until the closing time reaches its expiry, which is a ledger rule: `known_issue_expired_grants_count_toward_the_limit`.
