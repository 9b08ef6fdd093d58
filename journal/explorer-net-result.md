# `/sign` showed steps, and not their result

A model that tested the explorer signed a sale for 50,000 coins that paid 0, because the royalty was 100%. It also signed a group that showed "You receive" for an item, and then made it list that item for 0 and sell it back.

## Cause

The page described each step alone, and summed only outgoing coins.

## Fix

`Client.predictEffect` runs the precheck's simulation on verified records, and compares the account before and after. The page shows what the signer gives, receives after royalties, lists and unlists. A listing that outlasts the group names its price and proceeds, since the buyer need not be in the group. A step has no badge if another step names its item. If the result changes while the page is open, the checkbox is cleared. That missed [a change of the seller after the signature](unbound-sellers.md).

## Cost

The simulation stops at a step that uses a record or a key from the same group. The page therefore refuses such a trade, as a purchase of an item that is minted in it. A sponsor can still pay its fee. Items that another party mints to the signer appear only as a step.

## Tests

`a sale shows what remains after the royalty` and `an item that the request takes back is not shown as received` in `web/explorer/test/requests.test.ts` fail on the released explorer. `web/sdk/test/listings.test.ts` checks the amounts.
