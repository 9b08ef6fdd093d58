# `resend` denied a payment of the previous chain

A model testing the clients let a payment time out and become final, and relaunched the chain. `resend` on the new chain exited 6, and the repeated command paid twice.

The printed bytes had no chain ID. Accounts and keys carry over, so the new chain judged them as a transaction of its own, under another ID. Ending sends only with proofs does not help here: that ID expires, with a true proof, and the command would exit 7, "safe to repeat".

The command now prints `CHAIN_ID:HEX`, and refuses another chain. For bare bytes it reports an expiry only if the sender's current key signed them for this chain. `--chain-id` could not serve, because users set it to the new chain.

A script that resends bare bytes after a key change now gets exit 1 instead of 7, until it adds the prefix.

The test is `proves_no_expiry_of_a_transaction_of_another_chain`. On real processes the invoice is now paid once.
