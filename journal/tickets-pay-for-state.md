# Purchases pay for the ticket list

## The problem

A draw reserved state for its whole ticket cap, against a refundable deposit. A reservation used capacity that nobody paid for, so it [needed a limit](unsold-reservations.md), and 85 unsold draws of the largest cap then blocked every other large draw. No signed field limited the deposit: a draw with a maximum fee of 2,000 locked 100,000,000 coins.

## Options

| Option | Largest draws at once | Objection |
| --- | --- | --- |
| Keep reservations, and sign a maximum deposit. | 85 | A creator still chooses between a large cap and being able to create the draw. |
| The creator pays as tickets sell. | No limit | Buyers would spend a balance that the creator has not signed away, and an empty one would stop the sales. |
| The buyer pays for its entry. | No limit | A purchase costs 11 coins instead of 1, or 35 with an account limit. |

The last was built, because whoever creates state then pays for it within a signed maximum. Purchases may exceed the state's limit by an eighth, so that a state full of items still sells tickets, although at its high price.

## The fee depends on the draw

This is the first fee that the transaction alone does not determine. Charging every purchase for 34 bytes would avoid that, but would triple the common fee. Instead, the SDKs always sign for 34 bytes, so signing needs no read. That maximum is 72, which still encodes in one byte, so a purchase has not grown. Only a quote reads the draw.

A group can create a draw and buy from it by its predicted ID, when the fee is already fixed. So a purchase from an unknown draw pays for 34 bytes if its transaction creates any draw with an account limit. Charging 34 for every unknown draw would instead turn some late purchases into no-ops, without a receipt.

## Old states

A snapshot of the ledger does not state whether its draws hold reservations. They do if one has a deposit, or if the summary's size includes unsold tickets. Otherwise returning the deposits changes nothing, so the two cases need no distinction. The return is a step of the first block of version 4, and not of the migration before it, so that statements show it.

## Measurement

On a devnet of four nodes, 5,000 draws with a cap of 2^32 - 1 all applied, for 538 coins each. The state then had 2.9 MB. The extra lookup of the draw in each purchase was not timed.
