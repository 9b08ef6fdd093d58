# One log of what a wallet has signed

Models testing clients showed that the record of a wallet's signatures depended on the path. `send-in-order` stored no listing, so a later `item cancel` lost to it. The SDK forgot its listings at a restart, and signed a listing that an earlier signature could replace. And nothing recorded what a channel number stood for: a stopped payout list that was reordered paid some accounts twice, and exited with 0.

The command line's files moved into the SDK as `SigningLog`, which a signer from a wallet file writes before it returns a signature. It also holds a hash of the request of each channel number.

| Source of the comparison with a repeated list | Result |
| --- | --- |
| The account's history at an index | Not built. It needs an index, and a faulty one can omit the entry. |
| One hash for each number | Wrong once an entry is replaced, since a pending copy of the first version can still apply. |
| Each signed transaction with its outcome, and a receipt where two remain possible | Chosen |

The command line signs before its precheck and its confirmation, so it writes the log itself after both. A discarded signature would otherwise displace one of the three newest listings.

The tests are `refuses_a_list_whose_applied_entries_have_changed`, `receipt_decides_between_two_entries_that_were_signed_for_one_number`, `list_skips_no_payout_whose_number_another_file_has_used`, `cancellation_of_a_restarted_process_removes_the_listing_of_its_predecessor`, `signs_no_listing_that_an_earlier_signature_could_replace` and `ordered_list_logs_its_listing_for_later_commands`.

An ordered list writes about 300 bytes for each entry, and syncs twice for each window. Single lines are not synced, so a power loss can lose one. A number that only a copy of the wallet has signed is not compared.
