# Review of the marketplace, early prepare votes and admission control

A model that wrote none of the code reviewed the changes from 11babd3 to baeb60f against the six promises. It assumed that 30% of the
validators collude, and that accounts and clients are hostile. This is no human audit. A finding without a test name rests on reading alone.

It found no fork, no forged or stale signature that executes, no created or lost coin, and no way to steer a draw.

## Fixed

| Finding | Evidence | Fix |
| --- | --- | --- |
| A few accounts made a node answer 429 to ordinary players. Each node admits what a balance covers, but the producer takes that only once. The rest stayed in the backlog, and never made its sender heavy. | Simulated, 12 nodes: 634 of 1,000 purchases were refused. `admits_players_while_unpaid_entries_fill_their_class` | An allowance for each sender; none is refused. |
| One account did the same to every sponsor, since a sponsor is heavy and shares that class. | 931 of 1,000 were refused. `admits_a_sponsor_while_a_flood_fills_its_class` | The same; 16 are refused, all in the sponsor's first 2 s. |
| An entry that expired, or was replaced after a key change, counted as served. Its sender could thus raise the limit for free. | `replacing_the_signature_of_a_held_entry_earns_no_allowance` | Only lanes and blocks count. |
| One account could fill a node's pending set and then change its key. For five minutes, a sponsor there had 1 KiB in each block. | 15 transactions. `payer_that_fills_the_set_and_never_pays_starves_neither_a_sponsor_nor_a_player` | A reserve that a payer earns with included transactions; up to 8,192. |
| One account could spend the budget of group operations before any swap. That raises the price by a quarter, but a normal block lowers it as much, so every other block stays at the base price. | `swaps_neither_need_nor_spend_the_operation_budget` | A group with a signer for each operation is exempt. |
| Postcard accepts overlong integers, and a batch is now hashed as it arrives. A faulty producer could finalize a transaction in bytes that do not hash to its ID, and that the audit does not find. | `refuses_an_integer_that_is_longer_than_necessary` | Decoding compares the size with the shortest one. Its CPU cost was not measured. |
| The safety log did not treat the new record as a certificate. It compacted after the commit, beside the write of the final block. | `compacts_after_the_prepare_certificate_of_view_0` | Both records count. |
| `liars:NAME` refused three new behaviours, so `liars:all` omitted them. | | They are listed. |

### Options for admission

Only the last was built.

| Option | Assessment |
| --- | --- |
| Count at most one entry of each sender | 48 accounts with one coin each still fill 4 KiB. |
| Drop unpayable entries after each block | The attacker refills at once, and again holds the class for a block. |
| Limit by the least waiting time, as CoDel does | It needs probes, which the attacker can take. |
| An allowance for each sender, always | Two million players in a true overload would never get 429. |
| The same, unless light senders take 40% of the lanes' capacity | Chosen. Every node sees the lanes, and an entry that no producer takes is not in them. |

The nominal capacity would be wrong when verification is the bottleneck. So it is the lanes' bytes, divided by the fraction of the time in which they were full.
At twice the capacity, the simulated goodput stayed at 69%, and the p99 of admitted entries went from 10.6 to 10.2 s. No real network has run this rule.

The first attack on players failed with 8 accounts. The least limit is a window divided by the number of validators, which is 54 kB in that test and 4 KiB at full size.

## Dismissed

| Suspicion | Reason |
| --- | --- |
| An early prepare vote permits two certificates | A validator still prepares once in a view, after its block is in the log. Quorum intersection never used the notarization. |
| A node without the beacon bans the sender of a notarized certificate | It defers that message until the beacon is known. |
| A carried block overrides a commit | It only gets shares. Each prepare vote still needs a justification. |
| Row sums accept a false certificate | They are another order of the same sum, and a test compares every subset of 10 keys. |
| An earlier fence permits a second vote | The argument needs only a fresh nonce. |
| A verdict from a later state lets a stale signature execute | A key's change height only rises, and execution compares it with the batch's signed check height. A verdict on a proposer's batch counts only at the height of its request. |
| Nodes fork over a forged batch that becomes valid | The forgery is then a no-op. Voters on one block share its parent state, and an invalid batch bans nobody. |
| A cache by ID skips a signature check | Such lookups only drop a copy. Every entry of a batch is verified, unless it is stale. |
| Combined and single verification disagree | Both follow ZIP-215, and a failed combination is repeated for each batch. |
| A relay avoids its ban by stating a great height | True. It could already send valid, useless entries within the same budget. Peers take turns, and one check runs at a time. |
| A failed group leaves a key, a collection or a ticket behind | Each has a savepoint or an inverse, and bulk operations come last. |
| A refund or a fixed date steers a draw | The closing block decides both. A closed draw settles before the next block's transactions. |
| A sold-out draw is refunded without payment | Its minimum is at most its cap, and below the maximum number of purchases. |
| Shares or tiers overflow | Sums are in 128 bits until they are debited, and shares round down. |
| A relaunch leaves signatures stale for ever | It resets the change heights, and keeps collections and recovery keys. |
| A client forges `X-Forwarded-For` | The walk starts at the peer, and stops at the first untrusted address. |
| Past balances or ticket proofs starve other reads | They have one thread of their own, and a client has at most two calls in its queue. Each hostile address can delay other such proofs by 1.6 s. |
| Events with 12,000 winners exhaust the memory | A stream's chunks are charged to the budget of responses. |

## Remaining limits

- A group with more operations than signers can still be delayed by one block, for the price of a full one.
- Over a thousand accounts that fill the lanes remove the senders' allowances, and 256 deny one to a sponsor that is new at a node.
- A refunded draw spends a closing budget for 247,000 coins. The manual said 6.8 million, and is corrected. Sales still end on time.
- A draw with one ticket sells an item without a royalty. As with a second account, both parties must agree.

## Changed tests

A script listed every test name and assertion of 11babd3 that no longer occurs. The 25 fault schedules were compared step by step, and have the same steps, checks and limits.
A seed now selects other nodes.

| Change | Verdict |
| --- | --- |
| Dead ranks were timed to the notarization instead of finality | Weaker. Finality takes at most 620 ms longer in its 10 seeds, and the bound was 750, so both are now checked. |
| A shared wait helper raised a timeout from 180 to 300 s | Weaker; restored. |
| Five sleeps became waits for events | They check the same conditions. |
| A split skips at once, and a second share follows after 300 ms | They follow the new rules, and are as exact. |
| Two unknown query parameters were renamed | The old names now exist. |
| Dissemination is timed with immediate verification | It still times the arrival, and a new test bounds the added latency. |
| The churn test failed after a change of the genesis | The forecast was changed, and the test was not. |
| The load test excuses expired purchases (e72ea21) | Looser for that outcome, but only beside a slow receipt. It now also requires a closed draw as the cause. Kept. |
| A checkpoint test repeats its setup up to 8 times (c1ec7e9) | Its assertions are unchanged. A rare hang of the setup would now pass, if it outlasts the genesis keys. Kept, since other tests run those commands once. |
