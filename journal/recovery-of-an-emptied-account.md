# The explorer paid for a recovery from the stolen account

A model testing the explorer emptied an account as its thief, and left its key unchanged. The owner's browser then refused the recovery, because that account could not pay the fee.

The faucet funded another account only if the active one had lost its key. A check of the balance would not do either: a thief can empty the account, or change its key, after the check.
So the faucet now funds another payer whenever the active account is the one to recover. If the faucet fails and the key is still current, the account itself is tried.

The cost is one faucet grant and one more stored account for such a recovery. The fallback has no test.

`a recovery needs no coins of an account that a thief has emptied without changing its key` shows it, and so does the reproduction on real nodes.
