# A key change of a nonexistent account broke `account show`

A model testing recent fixes signed a key change offline, for an account that does not exist, with a wallet that records no account. `account show` then exited with 8 for that wallet, even after the expiry.

**Cause.** Since an [earlier fix](unlinked-wallet-hid-its-key-change.md), the check reads the account of each stored change. It returned that read's `not_found`.

**Fix.** An account whose absence is proven has no key. The change still counts for the wallet whose key it assigns, since the account can be created before the expiry.

**Test.** `shows_an_unlinked_wallet_that_signed_a_key_change_of_a_nonexistent_account`. On a devnet, the command now exits with 0.
