# A payout list named the wrong line, and the way to skip an entry failed

A model that read public bug reports put the amount `"1,500"` in line 501 of a list, and the error named line 1. Each operation is parsed a second time to check its fields, and the error kept the position within that text. That position is now removed, so the outer parser adds the file's.

The manual advised an amount of 0 to skip an entry, but the ledger checks the recipient at any amount. It now advises a transfer of 0 coins to the sender.

The tests are `error_in_a_list_names_its_line` and `stopped_list_refuses_a_new_order_and_skips_an_entry_that_pays_its_sender`. Neither fix has a cost.
