# A review of the market

A model that had not written the market read its rules, and tried it on a devnet as a creator, an issuer, a player, a sponsor and the holder of a copied scoped key. It found no way to create or lose an asset, to withhold a prize or to exceed a budget. All five findings were in the clients.

## The top prize

A series had one prize of 1 coin and one of 5,000. Both SDKs signed the stock of the first, since it was the first of the rarest. After the 5,000 were won, the purchase still applied, although the explorer said that it would not. A creator gets the price of its own plays back, so it could play until the large prize was gone.

| Option | Result |
| --- | --- |
| A mask of outcomes in `min_stock` | Not built. A client still has to choose the outcomes, and a mask of frequent ones fails at every other sale. |
| The largest amount of each asset, then the rarest; and the prize is named | Chosen. A rare worthless item can still be the top prize, but the player sees that before signing. |

## The maximum fee of a play

The default covered eight holdings and an item, because an operation does not state its table's prizes. The ledger has one limit for space and state, so in a congestion a play would have paid the whole margin for space.

| Default maximum, in coins at the base prices | Fee | Before | After |
| --- | --- | --- | --- |
| A scratch card with prizes in coins | 4 | 1,104 | 16 |
| A box that can mint an item | 36 | 1,104 | 80 |
| The acceptance of an offer in coins, with a sponsor | 2 | 392 | 8 |

A table's terms never change, so a client keeps those that it has read, which a player does to see the odds. Reading the recipient's holdings would make the bound exact, at a round trip for each play. An explicit salt keeps the old bound, since its body must not depend on earlier reads.

## The key of a passkey

The explorer stored the derived seed like any other, unencrypted and permanently. A sign-in on a shared computer thus gave the account to its next user. It now stores the account and the public key, and derives the seed again after a page load. Encrypting the seed with the passkey would need the same prompt, and add a format.

## Two smaller ones

The Rust SDK accepted a proof from before the settlement for `PlayStage::Settled`, so one node could make it return no prizes.

Prechecks still miss reserved supply. A proof of it needs a further tree in the state, which every play with fixed odds would write twice. The miss costs the fee of a failure, like any change of the state after a precheck, so it stays a known issue.
