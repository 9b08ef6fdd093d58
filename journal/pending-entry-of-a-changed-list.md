# Rust's ordered sender sent a list beside another pending entry

A model testing the clients noticed by reading that only the TypeScript SDK compares a list with the transactions that can still apply. If an earlier call had signed another entry for a number, either could take it, and the later entries applied without the new one. The mismatch was reported only afterwards.

Before it sends a window, the sender now looks up each logged transaction that differs and has not expired. Unless that has failed, it returns `NumberPending`, or `ListMismatch` if it has applied.

The test is `sends_no_list_while_another_entry_can_take_one_of_its_numbers`. `receipt_decides_between_two_entries_that_were_signed_for_one_number` used to send such a list for its set-up, and now signs the second entry by itself.

A changed entry waits until the earlier one expires, by default about a minute. Each window reads the log once more.

## After a relaunch

A model testing the fixes inserted an entry before two that had applied on the replaced chain. The command paid one entry twice, skipped the new one, and exited with 0. A relaunch keeps the channels, but both SDKs read only the log of the current chain ID, and a number without a record passes.

They now also read the logs of the genesis's `previous_chains`. Their signatures cannot apply any more, so they block no unused number. A differing one whose outcome was never recorded counts as applied, unless a log or a receipt of the current chain proves the list's entry. The caller can then drop the applied entries and raise the first number.

Tests: `changed_list_is_compared_with_the_numbers_of_the_replaced_chain`, and `a list is compared with the numbers that a replaced chain has applied`.
