# Assets and listings without new meanings for old fields

Paying 500 units of a game's currency took 32 transactions, one item for each unit. A marketplace that sponsored a sale of 10,000 coins ended with -2. [The market](../docs/spec/market.md) adds assets, commissions and offers. Its figures are CPU times of `measure market`, without LTO, at 2 million accounts on a machine with a load of about 80.

## Holdings

A holding needs a proof of absence, a price that covers its memory, and a credit that cannot fail.

| Option | Result |
| --- | --- |
| A list in one leaf for each account | Rejected. The list needs a limit, and anybody could fill a victim's with worthless assets. |
| A sparse tree over account and asset | Rejected. A tree has 2^48 leaves, too few for both IDs. An isolated leaf also allocates several nodes of nearly 1 KB, by calculation. |
| A dense table whose records form a sorted circular list | Chosen. One leaf proves presence or absence. 2 million holdings took 72 bytes each, with their ordered index. |

The price is 64 bytes, which was an estimate and is 11% low. An insertion also writes its predecessor's leaf, so a full block of 259,000 first transfers takes 1.6 s.

## Who pays for a holding

A fixed charge would raise each transfer from 1 coin to 65. A charge that reads the state before the transaction cannot see what a group's earlier steps change. So the ledger meters what an operation has created.

The first version charged at the end of the transaction. That was wrong: a group could mint 10,000 editions as its last step, fail on 64 coins, and pay nothing for the work. Each operation now pays at once. A fee can thus be several debits, which statements merge into one row.

## Listings

| Option | Result |
| --- | --- |
| Keep `price`, and put the asset and commission in another tree | Rejected. Every reader of `price` would show an asset as coins. |
| Only another tree | Rejected. An owner would see "not for sale" on an item that anybody can buy, and each plain trade would need a second lookup. |
| A third variant of the encoded `price` | Chosen. Old items keep their bytes, one proof covers both, and a change of owner clears both. |

A leaf holds 16 items, so a client that cannot encode the new variant could not verify the 15 neighbours either. The TypeScript SDK therefore decodes it, although it refuses the operations. For the same reason as above, asset prizes and changes of holdings are new variants, and not coins with a tag.

Blocks of 15,000 plain transactions took medians of 47.6, 50.3 and 52.6 ms before these rules, and 50.4, 43.8 and 42.1 ms with them, run alternately at a load of 115. The noise exceeds any difference. Transactions and snapshots kept their sizes exactly. Only a transaction that can write the market opens its write set.

## Royalties

A group may buy a public listing while it pays the seller in other ways, since anybody could have taken a low price. That argument fails for offers: a bid of 0 can be published without risk. Every acceptance therefore counts as a private sale.

## Listings in a private asset

The royalty rule lets a group buy any earlier listing, because anybody could have bought it. That is false for an asset that only the seller holds: the group minted one unit to the buyer, bought the item with it, and paid 500 coins for a worthless second item. Counting every sale in an asset as private would refuse ordinary carts in a game's currency. The exchange is atomic only if the buyer gets the units within the group, so the sale is private only after a payment to the buyer.
