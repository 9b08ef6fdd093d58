# A lookup denied a payment that the new genesis included

A model testing the clients stopped five of nine validators between a block's commit and its state certificate. The relaunch carried that block's payment over. At the old archive, `dervanta receipt` said "the node has no receipt", as for an ID that was never sent, so the payer followed the manual and paid twice. A model testing the operator's tools found that `draw verify --allow-stale` called a draw of such a block "still open", without a height.

**Cause.** The status `pending` stood for a transaction in the pending set, and for one in a final block without a certificate. Both SDKs reported either as no receipt. TypeScript did the same for a damaged block.

**Fix.** A `pending` result now has an `uncertified_receipt`, or the cause `not_included`. Only the latter is no receipt in the SDKs. Any other `pending` fails with `not_final`, which outranks a lagging node's denial. `dervanta receipt` then exits with 4 and prints the node's receipt as unverified. The command line and TypeScript name the height at which a draw is open.

**Limits.** No proof of such an outcome can exist: the commit certificate covers the block's transactions but not its results, and the signers are lost. The absence of an unexpired transaction never had a proof either, so the lookup trusts the archive in both cases. A faulty node can turn a `no_receipt` into `not_final`.

**Cost.** Applications that poll for a receipt see one more error code.

**Proof files.** `draw export` failed for a draw that such a block settled, because a file anchored only a finished record. After its timeout, it now writes a `closed_anchor`: the closed record in the newest certified state. Both SDKs verify it, and released clients reject the field. The tests are `draw_settled_in_an_uncertified_last_block_has_a_proof_file` and the shared vectors named "closed record".

**Open.** That file expires with the chain's keys. An expired checkpoint confirms only a history root, and the history holds no closed record. The test is `known_issue_proof_of_an_uncertified_settlement_expires`. A checkpoint format that covers the state, and a proof for one player, were not attempted.

**Tests.** `old_archive_reports_the_outcomes_of_a_last_block_without_a_state_certificate`, `distinguishes_an_uncertified_receipt_from_a_transaction_in_no_block`, and `incomplete-answers.test.ts`. With nine processes, the finder's lookup reported `applied` for the payment and no receipt for the other ID.
