# Four ways to lose track of a key on the web

Models that tested the clients and the explorer found them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With one lagging endpoint, `getWalletAccount` rejected the current wallet in 4 of 12 calls, and once accepted the replaced one. | It took any state of up to 25 s. | It reads until the state's timestamp shows that no later block was final at the start of the call. |
| An export during a key change gave a dead file. | The export checked only the present key. | It fails while a key change in the outbox can execute. |
| A stolen account could not be recovered in its owner's browser. | That account had to pay the fee. | The faucet funds another account first, [also if the key is unchanged](recovery-of-an-emptied-account.md). |
| A reload during the first faucet request stranded an account. | Nothing looked up a stored key without an account. | Each start, import and faucet request looks those up. |

Reading again only after a mismatch would not have been enough, since a lagging node also confirms the replaced wallet. The call waits only if the newest block is older than a round minus the clock tolerance. During a pause it fails with `timeout`, unless `allowStale` is set.

No read can reveal a change that is still pending. The manual therefore stores the signed change beside the new wallet, and keeps both wallets until a resend has an outcome.

The lookup of a key needs a node with an index. Without one, the key stays stored and is looked up again at each start.

`web/sdk/test/lagging-node.test.ts`, `web/explorer/test/storage.test.ts` and the recovery test of `market.test.ts` fail on the released code. With a real lagging node, `getWalletAccount` was right about both wallets in 12 of 12 runs.
