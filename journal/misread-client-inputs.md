# Inputs that were misread or misreported

Models testing the clients and the operator's tools found these bugs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| TypeScript rejected a true proof with a space before each colon, if its close time exceeded 2^53. | The pattern that quotes large integers allowed no white space there. | It does. | `reads a close time above 2^53 with white space around its colon` |
| With two encrypted wallets, a piped `--password-file` was "incorrect". | Each wallet read the pipe. | A command reads it once. | `unlocks_two_wallets_with_a_piped_password_or_a_utf_16_file` |
| A piped `--checkpoint-file` could not be parsed, and a piped `--wallet` was "not a wallet". | A command read each several times. | It reads the checkpoint once. The error for a wallet names the pipe. | `reads_a_piped_checkpoint_file_and_names_a_piped_wallet` |
| A password file in UTF-16 was refused. | It was read as UTF-8. | Its byte order mark selects the encoding. | The same |
| An account index from a file with CRLF was refused, and the message hid the CR. | Only an address was trimmed. | An index is too. The error for any other value names its CR. | `accepts_or_reports_a_carriage_return_in_an_argument` |
| The checkpoint file of another chain than `--chain-id` or `--devnet` was blamed on a node. | Only the node compared the file's `chain_id`. | A command that uses the file compares it too. | `refuses_the_checkpoint_file_of_another_chain` |
| `transaction inspect` showed the whole price as the cost of buying one's own item, and ignored the royalty of an issuer who buys. | The effect counted as complete without records, so none was read. | It reads them if it has a node. Without one, or for the owner, it shows the whole price, and `not_included` names the share that may return. | `reads_the_recipients_of_the_price_of_a_public_listing` |
| `node --check` accepted a checkpoint URL without a scheme. | Nothing parsed it before the first request. | `--check` fails. A start only logs a warning, so that a released configuration still starts. | `configured_node_logs_json_and_ends_on_sigterm` |

The first fix of `inspect` made the [owner's effect unknown](unbound-sellers.md), as in the explorer. A model testing it found that `inspect` then failed for every executed purchase, whose buyer owns the item. The second fix ignored the records for any buyer that was the owner, and so [hid an item that a group gave away](buyer-passed-on-its-own-item.md).
The comparison with `--devnet` first applied to offline commands too, which then refused another chain's proof. Now only a connection makes it.
The first version of the proof test passed without the fix, because its file had the close time as a string. The only cost is a read of the item when `inspect` or `sign` reviews a purchase.

## A failure that no precheck predicts

A change back to a recently replaced key passes both prechecks, fails with `weak_public_key` and pays its fee. The [key histories](delayed-key-operations.md) are in a tree for which no route serves a proof,
and the account's leaf holds only the current key. A prediction needs a new route and proof format, so no fix was attempted. `known_issue_precheck_misses_a_return_to_a_replaced_key` shows it.
