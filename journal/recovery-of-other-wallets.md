# A key change missed a recovery that other wallets had signed

A model testing known limits followed the manual: a payer and the recovery key signed a recovery, in the owner's directory. `account change-key` then succeeded, and the recovery replaced the new key. The check read only the directories of its own signers, and the account's wallet does not sign a recovery. Commands now also store each recovery in a directory that all wallets of the user share.

A model testing clients killed `account change-key --output` between the output file and the stored copy, after which `account show` called the old key current. The copy is now written first, and removed if the file cannot be written.

The tests are `signs_no_key_change_while_a_recovery_of_other_wallets_is_pending` and `writes_no_key_change_before_it_is_stored_and_keeps_none_without_its_file`.

No client can see a recovery that was signed elsewhere and is withheld. The ledger lets it outrank a key change on purpose, or a thief could void every recovery. `known_issue_recovery_from_another_machine_replaces_a_later_key` shows that, and the command warns whenever the account has a recovery key.
