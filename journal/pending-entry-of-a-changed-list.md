# Rust's ordered sender sent a list beside another pending entry

A model testing the clients noticed by reading that only the TypeScript SDK compares a list with the transactions that can still apply. If an earlier call had signed another entry for a number, either could take it, and the later entries applied without the new one. The mismatch was reported only afterwards.

Before it sends a window, the sender now looks up each logged transaction that differs and has not expired. Unless that has failed, it returns `NumberPending`, or `ListMismatch` if it has applied.

The test is `sends_no_list_while_another_entry_can_take_one_of_its_numbers`. `receipt_decides_between_two_entries_that_were_signed_for_one_number` used to send such a list for its set-up, and now signs the second entry by itself.

A changed entry waits until the earlier one expires, by default about a minute. Each window reads the log once more.
