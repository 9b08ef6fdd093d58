# After a relaunch, a scoped key's transaction never expired in TypeScript

A model testing the clients let a scoped key's payment expire on a relaunched chain. Every send returned `unknown`, so the manual's `payOnce` and the example backend would have repeated it without end.

**Cause.** An expiry there counts only for a signature of this chain, and the SDK checked that against the account's key. Rust already used the scoped key.

**Fix.** It uses the key that the body names. The manual, the example and the explorer also pass `signedChainId`, since they store the chain with each transaction.

**Test.** `a payment of a scoped key on the new chain expires without its chain ID`.
