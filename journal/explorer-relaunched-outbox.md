# A relaunch hid the explorer's pending payments

A model testing the clients closed the page while a payment of 7,000 coins was pending. It executed, and the chain was relaunched. The explorer then showed nothing of it, and sent the repeat without a warning. It adopted the previous chain's wallets, but opened only the new chain's outbox.

It now also reads the outbox of each chain that shares a wallet with the current one. Those submissions count as repeats, and one without an outcome has a notice with its ID until the visitor dismisses it. None is sent or copied, so there is no migration to interrupt. Reading every stored outbox would be simpler, but successive devnets share one origin, and would cause false warnings.

The cost is that the start waits for the other chains' databases. The outcome itself needs an archive of the old chain.

Tests in `web/explorer/test/relaunch.test.ts`: `a pending payment of the previous chain stays visible, and its repeat warns` and `a payment on an unrelated chain is no repeat`.

## Lookups at an archive

The new genesis now commits to the old chain's roots, so the site's `previous_endpoints` need no trust. The notice, the receipt's page and a request's link show the proven outcome, and a finished draw's page recomputes its winners. An ID alone is not looked up, because a proof of absence needs the expiry from the transaction's body. The test is in `web/explorer/test/relaunched-draws.test.ts`.
