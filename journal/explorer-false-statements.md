# Further false statements of the explorer

Two models that tested the explorer in Chromium found these. Those marked "none" have no test that fails without their fix.

| Statement | Fix | Test |
| --- | --- | --- |
| "The sum is correct" under rows from another, unchecked download | The checked rows replace them. | `market.test.ts` |
| A purchase read as a sale | It is an "Item purchase", "paid to" the seller. | `market.test.ts` |
| "Everybody has signed" with a forged signature | `predictFailure` verifies the signatures. | `requests.test.ts` |
| A cosigner was told the fee of another account | Only the payer sees it. | `requests.test.ts` |
| "Check the clock" after one old state of a lagging node | The notice needs a majority of nodes at the verified height. | `notices.test.ts`, `text.test.ts` |
| A search omitted validators | It lists them. | `pages.test.ts` |
| "No draw is refunded" once such draws had left the state | The lists say that they have only recent ones. | `pages.test.ts` |
| "The node is behind" when a pause ended, or beside current nodes | The page reads up to three times, and needs that diagnosis twice. | none |
| "Nothing matches" after a node's `not_found` for a key, or from a lagging node | The first is an incomplete search. The second names its height, and is repeated once. | none |
| "The sender does not own the item" for the partner's step | It names the failed step. | none |
| Burned fees were "paid to" the proposer | The text names the reward and the burning. | none |
| A retired group stayed "Active" | The page names the height of that fact. | none |
| The feed replayed hundreds of old blocks after a disconnection | A stream that trails by over 12 blocks is replaced. | none |

A true notice about lagging nodes or the clock now appears one diagnosis later, which is at least a second.

The test of 12 concurrent sends failed twice during this work. The durable outbox was suspected, but the released code failed it in 1 of 6 runs too. Its proxy answered long polls at once, so each send paused by itself and they shared a request only by chance. The proxy now holds a poll, as a node does.
