# A new key was refused as recently replaced

A model testing the clients changed a key to `new.json`, moved that file over `wallet.json`, and created another `new.json`. The second change was refused for a day, with the advice to create a new wallet.

**Cause.** `new.json.state` still held the first change. The check took any stored change to another key for one that this wallet had signed.

**Fix.** It verifies that the wallet's key has signed the stored transaction. Deleting the directory in `wallet new` could lose the only copy of a pending change.

**Test.** `accepts_a_new_key_at_the_path_of_an_earlier_wallet`.
