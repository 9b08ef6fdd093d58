# The explorer lost its wallets at a relaunch

Two models, testing the clients and the operator's tools, relaunched a chain and updated the site's `config.json`. The account still had its coins, but the explorer showed "Start playing", and offered no export. Wallets are stored by chain ID, which a relaunch changes.

At each start the explorer now reads the wallets that it has for other chains. It adopts one if a verified read shows that key on the same account of this chain, and activates it if no wallet is active. No proof links the two chains, but holding the account's key is all that a wallet needs. The other chain's store stays as it is.

Each visit costs one read for each wallet of another chain that has no account here. Pending transactions are not adopted, since they were signed for the previous chain.

The test is "a wallet of the chain before a relaunch is used if it has its account’s key" in `storage.test.ts`. The original case, with a real relaunch, no longer shows.
