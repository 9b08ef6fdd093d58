# A repeated list was refused on a testnet that had started anew

A model that tested the clients' fixes sent an ordered list, restarted the network from its genesis, and sent another list with the same numbers. That applied, but its repetition exited with 1 and called it a different list.

The wallet's log is named by the chain ID, which such a testnet reuses. It then had two applied transactions for one number, and the sender compared the list with the older one. It now takes the newer one, at no cost. The test is `repeats_a_list_on_a_test_chain_that_has_started_anew`.

The TypeScript SDK refuses the second list until the first one's signatures have expired on the new chain. That stays, because they can really apply there, and ignoring them would also ignore another process whose block a node lacks.
