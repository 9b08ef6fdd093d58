# A net effect omitted the signer's escrow

A model testing the clients made an offer of 1,000 coins for an item. Its owner then proposed a group in which it accepted that offer, and the player transferred 800. The command line and the explorer showed an item for 800, and the player paid 1,800. Likewise, a stranger's plays of the player's own table appeared as 1,000 coins for an item, and the next block paid them back from the table's escrow. In the worst case the player lent its own item seven times within one group, was shown a gain of 50, and lost an escrow of 7,000.

**Cause.** Effects compared balances and owners. The ledger had taken the escrow earlier, so the property tests agreed with them. But the other party could run its step alone, and the signature added only the payment. Public listings had the same trap, and only they were refused.

**Fix.** If a step fills an existing offer or plays an existing table of an account that requests a step, both SDKs call that account's effect unknown. A mere sponsor gets a note in Rust. Subtracting the escrow instead would still present as a trade what is none.

**A gap in that fix.** My first version exempted the owner's own steps, as harmless. A model testing it let the signer fill its own offer seven times, and pass the proceeds on, with the same loss. The proposer chooses who requests each step. The refund of a cancelled draw or offer can be passed on likewise, and is a true change of the balance, so both SDKs name that step beside the effect.

**Tests.** `shows_no_use_of_the_accounts_offer_or_table_as_the_return_for_its_step`, and its counterpart in `market.test.ts`.

**Cost.** A studio that plays its own table, or adds a step to a player's play, gets no computed effect, and needs `--no-precheck` to sign such a file on the command line.
