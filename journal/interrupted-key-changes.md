# After a crash in a key change, the check named the wrong wallet

The manual said that after a crash, `account show` succeeds for the current wallet. A model testing the clients killed `change-key` after its send. The old wallet
passed, and the new one was said to be from another chain; seconds later only the new one worked. With one lagging endpoint, the replaced wallet also passed in 7 of
20 runs after a final change. Whoever deleted the "unused" wallet lost the account.

Both answers were true for their height. No read can exclude a pending transaction, so the client must remember it. A command now stores the signed change durably
beside each wallet that signs, before it sends. `account show` fails while such a change is valid, has no receipt and would alter the key.

The report suggested that the check resends the change. A file from `--output` may not be meant to be sent yet, so the check only prints that command. The stored
file is also never deleted: with a lagging node it is the only sign that the answer is outdated.

Each change leaves a file of under a kilobyte. While a change from `--output` is valid and unsent, `account show` needs the account's number. A wallet on a read-only
medium gets a warning and no record, unless it is the new one. The Rust SDK stores nothing by itself, and its manual now says to store the transaction.

`names_no_current_wallet_while_a_key_change_may_execute` fails with the previous release. On real nodes, the check after a kill named the new wallet, and the
replaced one failed in 20 of 20 runs beside a lagging endpoint.
