# Applied payouts were counted as remaining or refused

Models that tested a studio's payouts found two false reports of the ordered sender. After 20 s of 429 for reads, `send-in-order` ended with all 3,000 entries remaining, although it held 1,000 receipts. And a repeated command exited with 6 for a payout that its killed predecessor had just applied, because that payout had emptied the account.

Both came from the order of the loop. It reported receipts only after the next read of the channel, and it returned a precheck's error without that read.

The sender now reports receipts at once, and repeats a failed read until the send timeout. An obstacle becomes an error only if the next read still shows the number unapplied. Reporting first was not enough: if the very first read of a repeated command fails, nothing is known about any entry. The command therefore prints `remaining_count` only where it is proven, and `unconfirmed_count` otherwise.

The same mistake made `draw buy --number` and `item swap --number` blame their own first run's effect. A numbered command now reads its channel first, and every failed precheck of a numbered body reads it again.

The tests are `reports_receipts_before_a_read_that_fails_and_repeats_that_read`, `reports_no_refusal_of_a_payout_that_an_earlier_call_has_just_applied` and `repeated_command_names_its_used_number_before_any_effect_of_its_first_run`. A numbered command costs one more read, and a list fails only after 60 s if no node answers.
