# Genuine proofs answered another question

Models testing clients and relaunches found three answers that were genuine, and not what the user had asked.

| Question | Accepted answer | Fix |
| --- | --- | --- |
| The prizes of a play | The proof from before its settlement, so `prize-table verify` printed no results | A request for the settlement refuses it. See [the market's review](market-review.md). |
| Whether an ID has executed, after two relaunches | Its absence from the other replaced chain | `find_receipt` asks every replaced chain and the current one. Without an archive of each, the outcome is unknown. |
| The result of a play of the old chain | The new chain's play with that height and index, or none | `PreviousChainClient::get_play`, and `chain_id` in each result |

A model then read the other verified calls of the Rust SDK: records, holdings, receipts, expiries, beacons, history entries, past balances, statements and tickets. Each compares its proof with the requested index, ID or height. `accepts_no_proof_of_another_index_kind_or_chain` checks 14 of those reads.

An old play is linked to the history root in the new genesis through the header after its settlement. That was meant to cover every play. But no header follows the last block, and the first test showed that an archive does not serve the header of a block without a state certificate either. A play that one of the last two blocks settled can therefore need the old chain's certificate and unexpired keys, and has only its outcomes if that state was never certified. A play that the last block sold is the new chain's play of height 0.

The tests are `reports_an_absence_only_if_every_replaced_chain_proves_it` and `receipts_of_the_previous_chain_prove_its_settled_and_pending_plays`. An absence costs one lookup on each chain.
