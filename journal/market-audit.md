# The audit of the market

## Problem

The [audit](../docs/testing/audit.md) refused every market value, so no independent client had checked assets, prize tables, offers or scoped keys under faults. Its runs also ended as `INCOMPLETE` at times: one had no refund yet, and in another `invalid-shares` never acted.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which states to compare | Those that a reader happened to fetch; the summary of every height | Every height, from `POST /v1/balances`. The trees of plays hold one block each, so a sample would miss most of them. |
| How to cause each case | Scripts that await each step; random, racing writers | Random writers, and groups with references for the rare cases. The other writers would have interrupted a script, and races are the point. |
| When a scenario ends | At a fixed height; once a live model has seen each case; once the responses show each case | The responses. A model needs 2 to 10 s for a chain, which would stop the clients. A grace period can delay refunds by a minute, so no fixed height suffices. |
| `invalid-shares` | A longer wait; a step of its own | A step after a restart of all nodes. It had followed `invalid-lane-batch`, beside two other behaviours that cause bans, and a banned node gets no block to sign. That cause is inferred, since the incomplete record was not kept. It then acted 72 times instead of 9. |

No required case or check was removed. One check was wrong, and its replacement was reviewed separately: the read order compared a list with `allow_stale=true` with the node's status, although such a list has the index's own height. Lists now keep their own order, and still bound all later reads.

## Results

The model was written from the specification and the OpenAPI document. It found no fault in the node. Each of its disagreements was an error of the model or a gap in the manual:

| The model assumed | The node |
| --- | --- |
| An empty list of counterparties permits all | It permits none. |
| The royalty rule applies to one operation | It needs a group of several. |
| A scoped key gets `not_permitted` for a missing record | It gets the operation's own failure. |
| A sale credits the seller first | It credits the seller last, which decides the indices of new holdings. This failed one run of eight. |
| Any commission makes a `market_sale` | One that rounds to 0 does not. |
| A won edition has no trade | It has a `play_prize` from the table's creator. |

After the fourth row, two runs with 300 accounts, most without holdings, confirmed the order of a play's new holdings: ascending order failed on both records. No run has separated the order of the royalty and the commission.

All five scenarios passed on a release build of `4fd638d2` with seed 2: 10 processes on 4 shared cores, on loopback. They had 606 heights, 210,710 requests, 91,402 executed transactions and 105 restarts, and each detected all 163 planted violations. The wait for missing cases took at most 23 s there, and 5 to 45 s in eight runs of `split-view` with a debug build on 2 cores.

After the last changes to the node, all five passed again on a release build of `96a622cc` with seed 3: 645 heights, 218,637 requests, 95,191 executed transactions and 122 restarts.

## Wrong guesses

- The first writers seemed frequent enough. A scoped purchase then occurred 9 times in 327 heights, and one wait took 52 s. Each new grant now uses its permissions at once.
- The planted violations were assumed to be independent of the workload. One replaced an operation of a group and kept its reference mask, which crashed the model once such groups were common.
