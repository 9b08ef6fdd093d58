# A send that ended as refused, and executed

This entry covers the Rust SDK and the command line.

## Problem

Models testing the clients, the history, the API and the ledger each got exit code 6, "no node accepted it", for a transaction that had
executed or then did. With 14 correct nodes and no fault, 3 to 5 of 8 payers who followed the exit codes paid twice.

The client counted refusals: over 30% of the endpoints, none lagging, and no possible acceptance. Each of those conditions rested on
knowledge that it did not have.

| Assumption | Counterexample |
| --- | --- |
| This call knows of every acceptance. | `resend` starts with none, and the entry node is rarely among the 8 that it asks. |
| A node at the verified height does not lag. | A new process has verified height 0. |
| An API error means "not accepted". | nginx repeated an admitted request at a second node, and a node answered 429 after admission. |
| A malformed body never executed. | Version 1 accepted a draw with more prizes than tickets. |
| A file without a signature never executed. | The other party may have signed and sent its copy, which has the same ID. |

## Fix

Asking more nodes, or requiring `synced`, repairs one row and narrows the others. So no answer of a node ends a send any more.
`Refused` remains for a malformed body of format 2, and for a precheck of bytes that never left the process.

Deleting the verdict was not enough. A node checks the form and the signatures before it looks for an outcome, so it refuses an unknown
sender even after the expiry, and such a send would never have ended. The client now also polls the refusing node,
whose receipts route needs only the ID; at first it did so [only after enough refusals](refusal-with-a-dead-endpoint.md). After those it waits a round before that poll, since only a block changes the answer. Without the wait, each
refused chunk would have its signatures checked every second.

So that mistakes still fail at once, a first send checks the signers, their keys, the fee, the expiry and the close time against verified
records. The close time is compared with the state's timestamp and not with the local clock, which may be 25 s ahead.

`transaction send` still withholds a file that would fail, which saves its fee, but reports `unknown` with the cause.

## Options that were dropped

- A field for the cause in `SendOutcome::Expired` and `Unknown` would have broken the `match` that the manual shows. It is in
  `Execution` and `SendEvent::Resolved` instead.
- The first version failed a plain transfer whose precheck could not read. That made sends less available than before, for a check that
  only saves time, so such a transfer is now sent.

## Cost

- A plain operation through `execute_operation` takes one more round trip. The command line already read those records.
- A transaction that passes the precheck and is then refused has no outcome until its expiry: about a minute, or 3 to 6 blocks for a
  purchase that just misses the close. Load reports count those purchases as expired, where they were refused.

## Evidence

`finds_the_receipt_of_a_transaction_that_every_node_refuses`, `finds_the_receipt_of_a_copy_that_lacks_a_signature`,
`requires_a_proof_for_a_malformed_transaction_of_format_1` and `sends_nothing_that_nodes_would_refuse` fail when a refusal ends the send, or
the precheck is removed. Two tests that expected `Refused` from nodes now expect a proven expiry, or `Unknown` with the cause.

On real nodes, in one run each, all 8 invoices were paid once, 8 of 8 resends after a close got their receipts, and the purchase behind the old nginx
configuration was reported as applied. Resends through two cut-off nodes exited 4, and that of the version 1 draw exited 0.
