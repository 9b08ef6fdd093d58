# The new wallet of a pending recovery was told that it has no account

A model testing the clients recovered an account to a public key, whose wallet signed offline. While the recovery was pending, `account show` told that wallet to create an account. Whoever deleted it would have lost the key.

**Cause.** The check of stored key changes returned at once for a wallet without an account.

**Fix.** It checks the changes that assign this wallet's key. `keeps_an_unlinked_wallet_while_a_recovery_may_assign_its_key` and the finder's script show it.

The manual had said that the check fails for both wallets. The old one does not sign a recovery and cannot know of it, so the manual now says that.
