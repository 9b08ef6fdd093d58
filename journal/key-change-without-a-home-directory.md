# A key change failed without a usable home directory

A model that tested the clients' fixes ran `account change-key` with `HOME=/dev/null`, and with the private home of another user, as `sudo` can leave it. Both exited with 1, while the previous release changed the key.

The command now also looks for the [recoveries of the user's other wallets](recovery-of-other-wallets.md), and took every error but a missing directory as fatal.

It now skips that directory if a part of its path is a file or access is denied, since the user can have stored nothing there. Any other error, and any error beside the wallet, still stops it. The test is `changes_a_key_without_a_usable_state_directory`. The check costs one more opening of a directory.
