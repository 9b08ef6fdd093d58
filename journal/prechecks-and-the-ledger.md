# Prechecks disagreed with the ledger

Models testing clients and the ledger found errors in both directions.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A transfer to a new holding failed for a fee under `--max-fee 10`. | The simulation had no maximum. | It takes the body's. An ordered list stops at that failure if the caller has stated the maximum. | `sends_no_transfer_whose_new_holding_exceeds_the_maximum_fee` |
| The play after a top prize signed the old stock, and failed. | The record lists a prize until the next block settles its play. | `get_playable_table` samples the pending plays with the next beacon. | `next_play_signs_the_stock_that_the_pending_plays_leave` |
| A mint failed for editions that a series had reserved. | No record states the sum of reservations. | The precheck proves the issuer's series one by one. | `precheck_counts_the_supply_that_other_tables_have_reserved` |
| `transaction sign` refused a mint beside the acceptance of an offer. | The assumed holdings and the escrow exceeded 2^64. | Only possible payers get holdings, from what the escrows leave. | `shows_a_mint_beside_a_payment_from_an_escrow` |
| `item buy` refused a listing with terms after a lagging read. | That read selected the plain operation. | Only the very price as a plain one selects it. | `purchase_of_an_item_without_its_plain_price_also_buys_a_later_listing_with_terms` |

[The market's review](market-review.md) had concluded that reserved supply needs a further tree in the state. That holds for a proof of the exact sum. A precheck needs only a lower bound, which any set of proven tables gives, so the list of their IDs needs no trust. The random comparison with the ledger no longer excuses that failure.

The first mint of a client reads up to 64 tables, and later ones only the series of that collection. A chain with more tables costs a list request, and without an index the reservation is still missed. A play of a series with pending plays waits up to 2 s for the beacon.

A purchase has one `min_stock`, so it cannot protect tied top prizes without a new ledger rule. The command names the protected prize and the unprotected ones.

The Rust SDK never credited a public listing's commission or an offer's whole escrow, as the TypeScript SDK did. `shows_the_worst_case_whatever_executes_between_the_signature_and_the_transaction` now checks that with other transactions in between.

## Prizes of pending plays, and the blamed record

A model testing the clients found these in a later round.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A payment with a prize that the player had just verified was refused. | The next block pays it before its transactions. | If the state has pending plays, a predicted lack of funds or of an item is checked again after that block. | `precheck_refuses_no_payment_with_the_prize_of_a_pending_play`, `a precheck right after a play counts its prizes` |
| A play of fixed odds failed for a fee after the last edition had been won. | The precheck released the reservation, and minted nothing. | If the worst case exceeds a cap, it samples the pending plays. | `precheck_counts_what_the_pending_plays_of_fixed_odds_have_won` |
| A draw or a table with a foreign item blamed the first item. | The explanation took the first named record. | It skips the records that cannot be the cause, also among accounts, assets and collections. | `precheck_blames_the_faulty_record_among_several` |

Crediting the prizes exactly would need a list of pending plays by recipient, which no node serves. The wait costs up to one round for such a refusal, on any chain with plays. Rust's `predict_failure` does not wait. The pending plays of [other tables](reserving-series.md#pending-plays-of-other-tables) count too.

**A bug of that fix.** A model testing the fixes sent 40 plays a second that lacked funds, and the client's valid calls queued without bound. Each TypeScript call waited for the block inside its precheck, and held two of 128 permits. It now signs, releases them, and then joins one shared wait. A transaction that the prize makes valid has one round less of its validity. The test is in `pending-prizes.test.ts`. Rust's wait holds no permit.
