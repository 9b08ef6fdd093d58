# A key change missed a recovery that other wallets had signed

A model testing known limits followed the manual: a payer and the recovery key signed a recovery, in the owner's directory. `account change-key` then succeeded, and the recovery replaced the new key. The check read only the directories of its own signers, and the account's wallet does not sign a recovery. Commands now also store each recovery in a directory that all wallets of the user share.

A model testing clients killed `account change-key --output` between the output file and the stored copy, after which `account show` called the old key current. The copy is now written first, and removed if the file cannot be written.

The tests are `signs_no_key_change_while_a_recovery_of_other_wallets_is_pending` and `writes_no_key_change_before_it_is_stored_and_keeps_none_without_its_file`.

## A recovery from another machine has no fix

`known_issue_recovery_from_another_machine_replaces_a_later_key` shows that a withheld recovery still replaces a later key. Compare two runs from the same state, in which the owner signs the same recovery `R` on one machine.

1. A thief of the account's key signs a change to the key `K` on a second machine, and it applies. `R` then arrives.
2. The owner signs that change on the second machine, and it applies. `R` then arrives.

The second machine has the same wallet and reads the same state in both runs, so it signs the same bytes. The ledger gets the same transactions in the same blocks. The promise that a thief prevents no recovery needs `R` to apply in the first run, so it applies in the second. No ledger rule, client or waiting time can separate them, since the thief can run the same client and wait as long.

Only a signature that the thief lacks separates them, and that is the recovery key's. `account set-recovery-key` with the current key provides it, and revokes every signed recovery. Two ways to enforce it were rejected:

| Option | Reason |
| --- | --- |
| `ChangeKey` needs the recovery key | That key is kept offline, so an owner could not replace a leaked key quickly. |
| A recovery names the key that it replaces | A thief's 32 changes would void 32 recoveries, each signed offline, while the thief spends. |

The recovery assigns only a key that the holder of the recovery key chose, and it expires within a day. `account change-key` warns whenever the account has a recovery key.
