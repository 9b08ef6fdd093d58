# Gaps in the check of key changes

A model testing the clients found the first two on a chain of version 2. The ledger of version 3 fails both transactions itself.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An offline recovery key signed two recoveries, and the first undid the second. | `transaction sign` stored a change, and never checked the stored ones. | It checks them. Without a node it assumes the worst state, and it connects only if that check fails. |
| `change-key` returned to a key that a recovery had just replaced, and a revoked payment executed. | The check looked for a `ChangeKey` beside the old wallet, which does not sign a recovery. | A wallet that records the account counts as a former key, if the account's key changed within a day. |
| A symbolic link to a wallet had a state directory of its own. | The directory followed the path as typed. | It is beside the link's target. |

A new wallet records its account too, so the second rule would have refused the retry of a failed command. A new wallet is now linked only after the checks, and stays usable while a change to its key
is stored beside it, recent and not proven applied.

## Cost and limits

Without a node, `sign` refuses a second change until the first has expired, even if that was applied. A wallet that the previous release linked in a failed attempt may be refused; another new wallet works.
A former wallet that records no account, or whose own recent assignment no node can prove, is not recognized.

## Tests

`signs_no_recovery_file_that_a_signed_one_would_undo` covers the first and the last row, and `returns_to_no_key_that_a_recovery_has_replaced` the second. Both reproductions are refused on nodes of the previous release.
In the first, the payer is now refused too, so a copy skips the payer's check to reach the recovery key.
