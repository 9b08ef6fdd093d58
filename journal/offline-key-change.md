# `change-key --from` always failed

A model testing the clients ran `account change-key new.json --from 7 --output FILE`, and was told that the wallet is from another chain.

The command records the account in the new wallet, and then treated that wallet as any `--cosigner`. Such a wallet also signs for its account if that signature is
missing, which with `--from` it always is, and the account does not have the new key yet.

The new wallet now signs only as a key. `prepares_a_key_change_for_an_offline_wallet` fails with the previous release, and the model's command succeeds on real nodes.
