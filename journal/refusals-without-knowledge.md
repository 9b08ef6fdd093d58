# Nodes refused transactions that had executed

## How it showed

Models testing the API, the ledger and the clients found four ways in which a correct node, or its proxy, denied a transaction that had executed or would. Clients then told the payer to pay again. This entry has the node's part; no client trusts a refusal any more.

| Case | Cause | Fix |
| --- | --- | --- |
| A node that was not synced answered `invalid_signature` or `draw_closed`. | Both were taken to hold in every state. Keys can change, and a missing block can hold the purchase. | It answers `not_synced`, with the cause in the message. |
| A version 1 draw with more prizes than tickets was "malformed" after the upgrade. | The new form check preceded the lookup of the outcome. | A decided format 1 draw gets its status. |
| A batch got 429 and was applied. | The node admitted it, and then needed the full disk queue for an old entry's status. | The lookup comes first. One that fails after the admission gives `unknown`. |
| nginx repeated a POST whose response was lost, and the second node refused it. | `non_idempotent` | It is removed. |

The first attempt at the second case only skipped the form check. The transaction then got `unknown_sender`, because the resolution of signers checks the form again.

A synced node may still lag by 15 s, so a refusal remains no proof.

## Cost

A resubmission looks up its decided entries twice. nginx no longer hides a 503 to a POST, so the client repeats it. During a pause a late purchase gets 503 instead of 400; the fault schedules' check now accepts that, if the message names the close time. A model that checked this change found that it also excused a synced node, so it reads the status too.

## Tests

`refuses_with_not_synced_only_if_lag_could_be_the_cause`, `refuses_a_purchase_after_the_close_time_but_names_the_cause_only_if_synced`, `reports_the_outcome_of_a_format_1_draw_with_more_prizes_than_tickets`, `admits_nothing_if_the_status_of_an_old_transaction_requires_the_disk`, and `check_lost_submission` for both proxies. The first, third and fourth case no longer show on real processes.
