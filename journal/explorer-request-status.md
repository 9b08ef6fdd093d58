# `/sign` invited a second payment

A model that tested the explorer opened the link of an executed swap while no node had its receipt, and read "The request has expired". It also signed two equal sponsored payments without the warning that the forms give.

The page took a missing receipt for a proof. It now says "expired" only after `Client.verifyExpiry`, and otherwise that the outcome is unknown. Before the expiry nothing can prove that a request has not executed, so "cannot execute now" says that it may have. The page repeats its query also after `pruned`; it used to wait for a change of the ledger, so the first test failed on an idle chain.

The page never asked the outbox for a repeat. It does now, and the outbox compares single operations of the visitor instead of whole transactions, because the other party could add a step to hide the repeat. The outbox still [forgot transactions too early](explorer-repeat-retention.md).

`an executed request is not called expired while no node proves its outcome` and `a request that repeats a payment warns first` in `web/explorer/test/requests.test.ts` fail on the released explorer. The first simulates pruned nodes in the browser.
