# Unsold tickets filled the state

## Problem

A model testing capacity opened 169 draws with a cap of 10 million tickets, and sold none. Their reservations filled the state, no further one opened, and a mint cost 3,670 times as much.

## Rule of version 3

Large draws can leave at most half of `max_state_bytes` reserved and unused. The price of records [leaves those bytes out](../docs/spec/prices.md#state) of both the state and the capacity. It still reaches its maximum when the state is full,
and it is unchanged without reservations. `state_bytes` and its limit are unchanged too, so memory has the same bound, and no purchase fails for lack of state. The unused bytes follow from the draws' records, so no summary or snapshot has a new field.

A deposit keeps version 2's price, which the SDKs now compute from the certified `state_bytes`. A released client quotes it from `state_byte`, which gives as little as a quarter, or a seventh after rounding. Its fees are exact, and the deposit returns.

| Rejected option | Flaw |
| --- | --- |
| Leave reservations out of the state's size only | They still use the capacity. The rest would then sell at the base price, and a full state fails every mint and key change. |
| Reserve as tickets sell | A purchase in an open draw could fail in a full state, so whoever fills the state could end a draw's sales and fix the odds. |
| Price deposits by the free part of their half | No client could quote that price without a new summary field, which released clients cannot verify. |
| Limit small draws too | Refundable deposits of about 13 bonds would block every new draw. |

## Cost and limits

- 85 unsold draws of 10 million tickets fit, instead of 171. Some such bound is necessary if memory is bounded and every reserved ticket can be sold.
- Deposits of about 13 bonds block new draws of over 26,214 tickets for as long as they are locked. In version 2 they made those, and every record, 4 times as expensive instead. `known_issue_unsold_tickets_block_a_large_draw` records it.
- Small draws beyond the half count toward the price. It takes about 10,000 of the largest of them to double it.

## Why large draws can still be blocked

Three properties cannot hold together: the state is bounded, each open draw can sell its whole cap, and every new draw opens. 172 draws that each sell 10 million tickets exceed 16 GiB. A rule can only choose which one fails, and at what price. These figures are computed:

| Option | Result |
| --- | --- |
| No limit, with half of the capacity excluded from the price | The 86th draw opens and the 172nd does not. At 169, a mint costs about 920 times as much, which is the original bug. |
| A limit of 7/8 | Blocking takes about 115 bonds instead of 13. Records then have 2 GiB, and a released client quotes as little as 1/64 of a deposit that `max_fee` does not limit. |
| A separate capacity for reservations | The bound on memory doubles, and that capacity fills too. |
| A purchase needs no reservation, and never fails | Memory has no bound: full blocks add about 40 GB a day. |
| Ticket lists on the disk | It moves the bound to the disk and to every snapshot, and needs another storage design. |

The first two were then built into the ledger. Its test fixture, with default parameters, opened one draw of 10 million tickets in each block until one failed:

| Limit | Excluded from the price | Draws | Deposits, in bonds | `state_byte` afterwards | Last deposit over a released client's quote |
| --- | --- | --- | --- | --- | --- |
| 1/2 (version 3) | 1/2 | 85 | 13.3 | 1 | 3 |
| 7/8 | 7/8 | 150 | 114.7 | 1 | 62 |
| 7/8 | 1/2 | 150 | 114.7 | 15 | 4.4 |
| None | 1/2 | 171 | 6,792 | 11,594 | 20 |

Each alternative opens the test's 86 draws, but ends in the same `state_full`. A limit of 7/8 makes blocking 8.6 times as expensive, still refundably. It either leaves 2 GiB for all records, or makes each 15 times as expensive. That affects every player, whereas the present rule affects creators of large draws, so none was adopted.

## Activation with larger reservations

A chain of version 2 can already be above the limit. On a devnet of the previous release with 140 such draws, version 3 activated by signal, and `state_byte` fell from 29 to 7. A purchase, a cancellation, a mint and a small draw applied, and a node without data synced.
A draw of 30,000 tickets failed with a message that named only `max_state_bytes`; it now names this limit too. `version_3_keeps_draws_whose_reservations_exceed_its_limit` repeats the case.

## Evidence

`unsold_tickets_neither_raise_the_price_of_records_nor_block_a_small_draw` runs under both versions. `agrees_with_ledger_on_unused_reservations_across_the_upgrade_to_version_3` compares the ledger with the replay.
On a devnet, 85 of the original 180 draws opened, the others failed with `state_full`, and the mint cost 38 coins instead of 75,703.
