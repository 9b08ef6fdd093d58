# A repeated command paid twice

The manual admitted that a command which is repeated after a timeout signs a second payment. A model that collected such limits listed it as a loss.

A command that pays or creates something now stores its transaction until some command has reported the outcome.

| A repeated command that finds the file | Result |
| --- | --- |
| Adopts the first transaction, and exits with its outcome | Rejected. A daily job whose payment of yesterday timed out would skip today's, with exit code 0. |
| Refuses once, and deletes the file | Rejected. A loop that retries would pay twice on its third run. |
| Refuses until `resend` or `receipt` has shown the outcome, or the first has failed or expired | Chosen |

SIGTERM, which a supervisor sends at its own timeout, printed no signed bytes. It now has the effect of Ctrl-C.

A running command locks its file, so equal payments in parallel still work. The file is beside the verified height and not beside the wallet, because `resend` needs no wallet and must find it.

The tests are in `repetitions.rs` of the command line. Each such command costs two syncs. A script that learns the outcome in another way and then pays the same amount again is refused until it runs `receipt`. If every node has pruned the first transaction's blocks, only another memo gets past the check.

## A repeated group, offer or grant

A model testing the clients paid twice with `transaction group` of a transfer and a listing, and created two offers and two grants in the explorer without a warning.

- The command line stored no body with a precondition, on the assumption that the ledger applies it once. That holds only for a channel number: a repeated command reads each version again. A group with a sale now counts too, since it can return the item that it sells.
- The explorer ignored only the close time when it compared requests. A form also derives an expiry time, a grant version and a stock bound. The command line kept the grant version, and all derived fields after a group's first step.

Both now test against `web/explorer/test/repeat-vectors.json`: each integer of each paying or creating operation is changed, and only the derived ones may leave the request equal. `vectors_classify_every_operation` fails for a new operation that the file lacks. `repeated_group_with_an_item_version_pays_once` runs the command.

The creation of a draw or a table with item prizes now costs two syncs too. The explorer asks once more if a player creates an equal grant after a revocation.

## After a relaunch

A model testing the operator's tools killed a transfer that applied in a chain's last blocks, and repeated it on the relaunched chain. It paid twice, because the files are kept by chain ID.

A command now also reads the directories of the genesis's `previous_chains`, and refuses until `resend` or `receipt` has shown the outcome from an archive. It does not look that up itself, since a payment takes no `--previous-endpoint`. Without an archive, the error names the file to delete. The test is `repeated_payment_waits_for_its_outcome_on_the_replaced_chain`.
