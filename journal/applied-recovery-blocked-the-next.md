# An applied recovery blocked the next one

A model testing version 3 recovered an account with a validity of 8 hours, and waited until its endpoint had pruned the receipt. The command line then refused each further recovery and `change-key` until that expiry,
and the advised `transaction send` ended in `unknown`. The [check of stored changes](delayed-key-changes-in-the-cli.md) accepted only a receipt as proof. We had noted that as a limit, and missed that it locks an owner out.

A stored change now also counts as applied in two cases:

- A command has seen it applied, and has left a marker beside the wallets.
- The account has the key that it assigns, and no other change beside that wallet can have assigned it. The check leaves the marker then too, since the next change of the key removes that evidence.

The second rule was too wide at first. A model testing it delayed `change-key first.json`, signed a recovery to the same wallet, and let the key change execute. The pending recovery passed for applied, and later undid the next one.
The key change lay only beside `first.json`, which the next recovery does not open. A recovery now copies such changes to its signers' wallets, and a key that the account had at the signing height is no evidence.
Asking a node whether it retains the receipt was rejected, because the node that withholds the recovery can deny that.

Skipping the check on a chain of version 3 looked simpler. But no state proves the version, and the node that withholds a transaction could claim it.

## Limits

If another machine sent the change, and the key changed again before any check, the refusal remains. Its error now names an archive and `--no-precheck`.
If a change that these wallets have not seen assigns the same key after the signature, a pending one still passes for applied. The next tester showed that with a recovery key that used `transaction sign`, and `known_issue_unseen_key_change_hides_a_pending_recovery` records it.
It matters only on a chain of version 2, whose released nodes do not tell a pruned receipt from an absent one. Accepting only receipts would bring back the lockout.

`applied_recovery_without_a_receipt_blocks_no_later_change` covers both cases, and `pending_recovery_is_not_taken_for_applied_after_another_change_to_its_key` the correction.
On real nodes, the finder's second recovery now applies.
