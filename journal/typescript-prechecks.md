# TypeScript prechecks disagreed with the ledger

Models testing the clients and the explorer found these.

| Fault | Cause | Fix |
| --- | --- | --- |
| A mint or a box failed for a fee, although a series had reserved the supply. | A collection's record has no reservations. | An index names the issuer's series, and each is proven. They are read after the collection, so that a settled prize does not count twice. |
| The play after a top prize signed the old stock. | A table's record omits the results of its pending plays. | `getPlayableTable` and the precheck sample them from the next beacon. Plays are now simulated by default. |
| `sendInOrder` paid 2,045 coins for failures that it had predicted. | It took `fee_below_price` for transient under the caller's `maxFee`. | It stops. Any transaction with such a maximum and a metered fee is simulated. |
| An applied numbered payment was refused as `insufficient_fee`. | Its own effect caused the failure. | After any failure the channel is read last, and a used number is the cause. |
| A valid sale to an offer got `royalty_bypassed`. | The ledger applies that rule only to several steps. | So does the simulation. |
| 15.00 of an asset appeared as "1500 units". | Messages had no decimals. | They use the asset's record. |

The last tests of the SDK's `market` and `ordered-sender` files show each. The fault that made the Rust SDK lose receipts after a 429 did not exist here, and now has a test too.

A play's precheck costs two or three round trips instead of one, and a beacon's verification if the series has pending plays. A mint of editions costs one list request once any table exists. The reservation is a lower bound: it covers 64 series, and a faulty index can omit one.
