# Collections and royalties

## Problem

Anybody could mint a second "Dragons #7", 100,000 items took as many signatures, and an issuer earned nothing from later sales.

## Editions

| Option | Assessment |
| --- | --- |
| A mint stores one range, and an item gets a record at its first transfer | It takes constant time, but every read and proof of an item gets a second form. |
| Each edition is an ordinary item, with its collection and serial number instead of a name | Chosen. The row of a plain item does not grow. |

The second is fast enough. A block that mints 650,000 editions took 282 ms (`measure limits`, one run on a loaded machine). On a devnet of four nodes with 5 s rounds and a
development build, ten transactions minted 100,000 in 5.1 to 5.2 s from signing to verified receipts, in three runs.

## A transfer and a payment in one group

Groups make a sale possible without `BuyItem`. These options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| It is not a sale | The most obvious way to write a trade would silently pay no royalty. |
| Infer a price from the transfers | A bundle of several collections, or a commission, has no correct attribution. |
| Items with a royalty move only by sale | It forbids gifts and swaps, and a listing at 0 coins avoids it. |
| Refuse any transfer of coins beside such an item | It forbids commissions. |
| Refuse a transfer of coins to the account that parts with the item | Chosen. Commissions and swaps work, and the error says what to write instead. |

No option stops two parties who agree, since a commission can go to the seller's second account. The manual says so.
