# `account show` called an offline wallet current during its own key change

A model testing the clients signed a key change with a wallet that records no account, as `transaction sign --account` allows. While the file could still execute, `account show` succeeded for the old wallet and failed for the new one. A user who then deletes the new wallet loses the account.

**Cause.** For a wallet without an account, the check considered only changes to its key. It had been written for the new wallet of a [recovery](pending-recovery-to-an-unlinked-wallet.md).

**Fix.** It also considers a change of an account that now has the wallet's key. Considering every stored change, as the finder suggested, would block a wallet that only cosigned as a recovery key.

**Cost.** One read of an account for each stored change that is not marked as applied.

**Test.** `names_no_unlinked_wallet_as_current_while_its_key_change_may_execute`.
