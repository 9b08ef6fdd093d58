# Three client faults that a review of the market found

A model that had not written the market tried it as a creator, a player and a sponsor.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A series had one prize of 10 coins and one of 5,000. After the 5,000 were won, a purchase still applied, although the explorer had said that it would not. | `minStock` named the first of the rarest outcomes. | Only the largest amount of each asset is a candidate. The confirmation names the protected prize and the equally rare ones that are not, and its odds follow the stock. | `a rare small amount does not displace the top prize`, `a confirmation protects the top prize, names its ties, and follows the stock` |
| The default maximum fee of a scratch card was 1,104 coins for a fee of 4, all of which a congestion could take. | It covered the most expensive table. | A client remembers the terms that it has read, which never change. | The maximum in the SDK's `market` test |
| A passkey sign-in on a shared computer left the account to its next user. | The derived seed was stored like any other. | Only the account and the public key are stored, at the cost of one prompt for each page load. | `the browser stores no secret of a passkey` |

Tied item prizes remain unprotected, except for the first. `min_stock` has one outcome, and a group of two plays would buy two, so no client can sign more. An expected failure in the `market` test records that.

The same change marks a throttled transaction as a retry only from an age of 4 s, so that a short peak does not put it behind an old backlog.
