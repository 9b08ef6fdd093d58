# Commands overwrote wallets, proofs and signatures

A model testing the clients found three losses, and a model reviewing the code found the fourth.

| Command | Loss | Cause |
| --- | --- | --- |
| `draw export --output wallet.json` | The key | `fs::write` |
| `draw anchor` onto its input, with a full disk | The only proof | The same, which truncates first |
| `transaction sign` by two parties at once, or with a wrong wallet | A signature | Any file with the same body was replaced. |
| `init --output wallet.json` | The key | `fs::write` |

Proofs and bond requests are now written atomically. They replace only a file about the same subject: the chain, draw and player, or the node. Never replacing
anything would have broken anchoring in place, and a second `init` with a corrected address. The audit exported several draws to one path, and needed a change.

A transaction file is now merged under a lock. The lock is on the file, which a rename replaces, so a waiter checks the inode and tries again. Refusing
every replacement of a signature would have left no way to repair a file that a wrong wallet, or a key that was since replaced, had signed. `sign` therefore replaces one if
a node proves that the wallet has the current key.

The outputs of the load tools (`bench --history` and the `testnet` records) still replace their paths.

`replaces_only_the_same_proof_and_only_atomically`, `replaces_a_signature_only_with_that_of_the_current_key` and
`keeps_every_signature_that_parties_save_concurrently` fail without the fix, and `replaces_only_a_bond_request_of_the_same_node` covers `init`.
On real nodes, the first three losses no longer show.
