# Independent audit of the promises

## Problem

The testkit's checker shares its types, encodings and verifier with the node, so one mistake can be in
both. Nobody had checked either that the docs suffice for a client. [guarantees.md](../docs/spec/guarantees.md)
lists the promises.

## Method

A model that had not written the system wrote a client in Python, outside this repository. It uses PyNaCl
for Ed25519 and arkworks for BLS, and no code of the project. Where the docs were insufficient, the model
read the type definitions, the Merkle path check and the sampler, so those encodings are implemented
independently but not derived independently.

The **recorder** signs transfers, draws and ticket purchases for 8 accounts that only it uses. It sends
each to 0 to 3 nodes, resends old ones throughout, polls every node about once a second, and stores each
request and response. It injects the faults itself. The **checker** then reads the record:

| Promise | Check |
| --- | --- |
| Beacon | Pairing check of each, with the group selected from the genesis keys and the key changes |
| Finality | One ID, timestamp and state root for each height, over statuses, headers and state certificates; header hashes |
| Receipts | Certificate and Merkle paths; one outcome and position; first inclusion in the raw block bodies; both archive nodes prove every outcome again at the end |
| At most once | Each balance equals the sum of the receipts and settlements up to its stated height |
| Expiry | The proof; absence from the block bodies; no other answer contradicts it |
| Reads | `min_height`; age of at most 3 rounds; no state from before the node's start; monotonic heights at each node |
| Pause | No block that is dated after the fault; a receipt for a new transaction within 120 s of the repair |
| Beacon release | No node serves a beacon above its height plus 1, in pauses too |
| Winners | Recomputed from the beacon and the certified ticket list |
| Errors | 37 malformed requests get their documented code; 2,600 long polls get 200 or 429 |

A Byzantine node's answer must either fail verification or agree with all others. After each run the checker
plants 19 violations in copies of the record, at least one for each promise. It detected all 19 in each run below.

## Runs

Both runs have 100 processes on one shared 32-core machine, `--wan`, 5 s rounds, groups of 60 and
`dervanta bench --rate 3000`. The binaries are release builds of main from about `4fb3db7` (run 1) and
`06e6cbd` (run 2). Run 2 starts the bench at height 22, so that nodes prune before the disk holds 15 GB. A
rehearsal on 10 nodes also passed.

| Count | Run 1 | Run 2 |
| --- | --- | --- |
| Duration; heights | 269 s; 30 | 390 s; 52 |
| Transactions in blocks | 735,966 | 788,711 |
| Recorded requests | 92,986 | 137,507 |
| Own transactions: applied, failed, expired | 675, 250, 167 | 1,059, 384, 266 |
| Resubmissions after the outcome | 7,386 | 11,879 |
| Draws with recomputed winners | 14 | 25 |
| `not_synced`, `pruned`, `overloaded` | 6,039, 0, 555 | 6,128, 3,754, 553 |
| Byzantine answers that failed verification | 2,670 | 2,742 |
| Snapshots installed | 0 | 6 |
| **Violations** | **0** | **0** |

The next table has the time from the repair to the receipt of a new transaction, or from the fault if the chain
does not pause. The one-minute load average is in parentheses. Each pause lasts at least 25 s.

| Fault, in order | Run 1 | Run 2 |
| --- | --- | --- |
| SIGKILL to 30 | 3.2 s (22) | 5.0 to 5.2 s (5) |
| SIGKILL to 4 more; restart with 5 empty and 1 old data directory, and 6 lost safety logs | 8.6 s (36) | 8.4 s (7) |
| SIGSTOP to 30 members of the selected group, while a quorum runs; one continues | 11.2 s (71) | 9.4 s (12) |
| Restart of all nodes | 15.3 s (101) | 15.9 s (20) |
| Partition 70/30, on the larger side | 4.3 s (105) | 12.0 s (27) |
| Partition 50/50 | 10.4 s (94) | 13.8 s (20) |
| 30 Byzantine, with six behaviours | 3.2 to 5.2 s (106) | 3.6 to 6.9 s (19) |
| Partition 35/35 with those 30 on both sides, which notarize different blocks | 9.5 s (181) | 10.8 s (21) |
| 3 empty and 3 old data directories among `false-sync` peers; time until all vote | 27.2 s (186) | 25.7 s (22) |

## Findings

No promise was violated. The docs had these gaps:

| Finding | Change |
| --- | --- |
| No client could be written from them. They lacked a transaction's bytes, ID and signature, the proof leaves, the state root, the key-change hash and `select_winners`. | [encoding.md](../docs/spec/encoding.md) |
| They did not say which block's groups a beacon selects from. | `protocol.md` |
| The API serves no vote keys, so a client cannot verify a commit certificate. | Stated in `encoding.md` |
| After a loss of data, a node's status height goes back: 9 times in run 2. | Stated as a limit |
| In run 2 a block became final as the 50/50 partition began. Proofs at its height got 503 `unavailable`, because it had no state certificate. | Stated as a limit |

Two rehearsals failed through the model's wrong guesses:

- With groups of 6 among 10 nodes, killing 3 paused the chain until the test ended. The selected group held
  all three, and its threshold is 4. The 30% bound gives progress only with large groups.
- The client assumed the genesis keys for a short run. During the Byzantine phase the active groups fell
  from 11 to 6, and valid beacons then failed its check. It now follows the key changes.

## Not covered by these runs

- Commit certificates are checked for their block and signer count, not their signature.
- SIGKILL keeps the page cache, so the runs do not test fsync.
- The runs have no item operation, rolled-back safety log, clock error, join, exit or activation of a new group.
- A client sees only what the API serves. The simulator, not this audit, checks that no share of a beacon leaves early.
- The bench only supplies load. It is not told which nodes are Byzantine, so its own checker reports
  violations from the start of `false-api` on; it reported none before.

## Repeat at `8a68c0d`

The same audit ran again at `8a68c0d`, on 100 processes at 3,000 tx/s. It found no violation and
detected all 19 planted ones. Resume times were 4 to 18 s, at load averages of 60 to 270. Nodes with
empty or old data directories, among Byzantine peers, voted again after 46 s.

## Repeat with the marketplace, at `9f5cac1`

Another model that had not written the system extended the recorder and the checker. The network, the load
and the faults are those of run 2. Four more nodes get `--index` when they restart, and lose their data or have it rolled back.

### Method changes

| Promise | Recorded | Check | Planted violations |
| --- | --- | --- | --- |
| Items | 24 items; three buyers race for each listing at different nodes, against cancellations and transfers; escrow in draws | A replay in receipt order predicts each outcome, each item at each height, and both balances | Two owners; payment without the item; item without the payment |
| Events | 16 subscribers with five topic filters, which change node at a random event or time; resumes at old IDs | Each connection continues an archive's replay exactly. That replay matches the verified beacons, blocks and own draws. | Gap; duplicate; changed event |
| Lists | Traversals that take each page from a random node with an index | Each page equals the replay at its height | Omitted entry; omitted draw; repeated entry; wrong height |
| Draw proofs | `draw export` throughout | A Python verifier that trusts only the chain ID; `draw verify --file` on each proof and four changed copies, after all nodes are killed | Changed winner; changed beacon; changed proof accepted |
| Diagnosis | Polls, and 12 requests in each of three pauses | Always 200, and never `running` late in a pause | `running` in a pause |
| Closing budget | 1,100 draws of 256 prizes with one close time | The draws that each block closes by time, recomputed | Closing beyond the budget |

### Results

Both runs are release builds. The trial, at `7d79ccb`, has the same Rust code as the final run.

| Count | Trial | Final run |
| --- | --- | --- |
| Duration; heights | 405 s; 55 | 434 s; 59 |
| Transactions in blocks | 778,818 | 871,131 |
| Recorded requests | 155,310 | 167,742 |
| Own transactions: applied, failed, expired | 1,382, 1,018, 494 | 1,464, 1,109, 504 |
| Item purchases: applied, failed | 125, 500 | 129, 470 |
| Events; resumes at another node | 174,112; 1,023 | 188,793; 1,199 |
| List pages; those from a node that lost its data | 5,496; 1,414 | 5,892; 1,502 |
| Proofs verified offline; changed copies rejected | 59; 228 | 75; 280 |
| Diagnosis tallies, all of which name only stopped validators | 36 | 36 |
| Draws closed by the full budget; draws that waited | 1,021; 81 | 1,021; 80 |
| Byzantine answers that failed verification | 3,315 | 4,394 |
| Snapshots installed | 5 | 4 |
| Planted violations detected | 34 of 34 | 35 of 35 |
| **Violations** | **0** | **0**, after the first correction below |

| Time to a new receipt (load average) | Trial | Final run |
| --- | --- | --- |
| SIGKILL to 30 | 4.8 to 5.1 s (4) | 4.8 to 5.3 s (11) |
| Restart of 34, with lost data and safety logs | 9.3 s (8) | 16.0 s (45) |
| One stopped member of the selected group continues | 10.0 s (8) | 9.1 s (49) |
| Restart of all nodes | 16.4 s (23) | 14.8 s (69) |
| Partition 70/30, on the larger side | 6.2 s (22) | 7.5 s (70) |
| Partition 50/50 | 9.1 s (15) | 5.6 s (47) |
| 30 Byzantine | 4.8 to 5.8 s (15) | 10.3 and 18.0 s (46) |
| Partition 35/35 with those 30 on both sides | 5.1 s (15) | 23.7 s (41) |
| 3 empty and 3 old data directories; time until all vote | 30.7 s (36) | 32.7 s (62) |

### Findings

- **An old outcome can read as `pending`.** The checker first failed the final run, with 250 reports from one
  response. An archive had reported these outcomes at height 57. Asked for their receipts with `wait_ms` 0, it
  answered `pending` at height 58, whose state certificate it lacked; 0.4 s later it served proofs again. The
  other archive proved all 250. `api.md` specifies this answer, but the checker's final sweep did not allow it,
  and `guarantees.md` limited it to the last block's receipts. Both are corrected, and the same record was
  checked again. The sweep now accepts `pending` only without a certificate, from a node that has reported the
  outcome, and if the other archive proves it. A 35th planted violation tests the first condition.
- **The export of an old draw fails among pruning nodes.** With all 100 endpoints, 9 exports in the trial and
  16 in the final run ended with 410, although two archives ran: a read ends after 8 answers that the data
  is missing. All 16 succeeded with an archive as the only endpoint. After the audit, both SDKs were changed
  to go on past a node that has pruned the data; tests with 100 mock endpoints cover that. One more export exceeded the
  recorder's 30 s among Byzantine nodes.
- `guarantees.md` lacked the promises of events, lists, proofs, trades and the diagnosis. It now has them.
- A rehearsal on 20 nodes failed through the model's wrong guess that a cursor continues after the last entry
  served. It names the next entry, so an item that is listed between the two meanwhile is absent, which
  `marketplace.md` allows.

### Not covered

The earlier list still applies, except for item operations. Also:

- Events and lists have no proofs, so they are read from correct nodes only.
- The bench's listings are checked for order and for agreement between nodes, not against a model. Only the first
  100 transactions of a block's list are read, and no lookup by public key.
- Proofs that start at a checkpoint, the budget for sold-out draws, and a damaged index.
- The diagnosis is not checked among Byzantine collectors, and its counts are not recomputed.

## Repeat on the final code, at `7233b56`

A third model that had not written the system extended the tools, and ran the audit once on a release build. The
network, the bench and the faults are unchanged. The 100 nodes had 16 of the 32 cores, and other tests had the rest.
Two rehearsals on 20 nodes, with an earlier build, found no violation and installed no snapshot.

### Method changes

| Promise | Recorded | Check | New planted violations |
| --- | --- | --- | --- |
| Lookups | Four clients submit to a node with an index, and poll `/v1/transactions/{id}` there at 20 ms intervals, mostly with `allow_stale` and no `expiry` | No `not_found` after that process reported the transaction, except as `marketplace.md` allows | 2 |
| Packed items | Mints with unique names throughout, where the earlier runs had none after the start; trades and long escrows of them; a read of every own item at nodes that lost their data | The item replay; Merkle proofs of genesis and bench items | 4 |
| Old exports | The 10 oldest settled draws, from all 100 endpoints, with and without 30 Byzantine nodes | Each succeeds; no export ends with 410 while an archive is synced | 2 |
| Backlog | In each of four pauses, 350 transfers to two entry nodes, without a retry before the final sweep | Included once, unless the entry node is killed; always an outcome | 2 |
| Resume | Also one new transaction, without a retry, at each of those entry nodes | 30 s; 60 s after a restart | 1 |
| `pending` receipts | A second final sweep, with `wait_ms` | See the first finding | 2 |

### Results

**No violation**, and all 48 planted ones were detected.

| Count | Value |
| --- | --- |
| Duration; heights; transactions in blocks; recorded requests | 435 s; 61; 833,160; 215,106 |
| Own transactions: applied, failed, expired | 3,503, 1,218, 755 |
| Lookups after a report; `not_found` among them | 43,189; 1,322, all of expired transactions |
| Own items with unique names; escrows | 479; 49 |
| Item reads after a restart; after a snapshot | 8,486; 519, of which 81 are listed, 14 in escrow and 27 minted later |
| Exports of draws that 95 nodes have pruned | 20 of 20, each within 0.2 s |
| Backlog: included; lost with a killed entry node and proven expired | 1,066; 334 |
| Byzantine answers that failed verification | 3,843 |

| Time from the repair to a new receipt | Limit | With retries at random nodes (load average) | Once, at a node with a backlog |
| --- | --- | --- | --- |
| Restart of 34, with lost data and safety logs | 60 s | 10.1 s (21) | 9.9 s; **54.2 s** |
| One stopped member of the selected group continues | 30 s | 9.1 s (91) | 9.0 s; **none** when the node was killed after 12 s |
| Restart of all nodes | 60 s | 18.5 s (118) | |
| Partition 50/50 | 30 s | 6.0 s (102) | 5.8 s; 6.1 s |
| Partition 35/35 with 30 Byzantine nodes on both sides | 30 s | 5.2 s (110) | 5.3 s; 5.3 s |

Nodes with empty or old data directories, among Byzantine peers, voted again after 39.7 s (167).

### Findings

- **The previous final sweep was weaker than the docs allow.** It took a response without `state` as evidence of a
  missing certificate, but every response without a proof omits `state`. It accepted a planted page of `pending`
  answers from an archive that had just served that height's certificate. The checker now rejects that in every
  receipt response, and each archive must prove every outcome with `wait_ms`. The record of `9f5cac1` passes the
  first of these checks too, and lacks the requests for the second.
- **A new transaction can miss a block behind a backlog.** Two of the eight missed the first block that was dated after
  them. One was in the next block, dated 12.5 s after the repair; the next fault then stopped its entry node for 37 s,
  hence the 54.2 s. The other was lost in the restart of all nodes.
- **A backlog drains over several blocks.** After the 35/35 partition, its last transfers were in the seventh block, dated
  35.5 s after the heal. The 334 lost ones were still waiting when all nodes were killed, 12 s after the second repair.
- One export exceeded the recorder's 30 s. It began in a pause, while 30 nodes were stopped.

### Not covered

The earlier lists still apply. Also:

- Only one node installed a snapshot, and it had no index. No lookup met a history that starts again.
- The item table has 20,000 genesis items, not millions, and a client cannot see when a column widens.
- The order in which a node sends its backlog is not checked, and the bench's transactions are not followed to their outcomes.

After one more fix, in the Rust client, the unchanged audit ran once at `9a8dee8`: **no violation**, and all 48 planted
ones were detected. With retries, a new receipt came 9.7 s after the restart of 34, 8.8 s after the group member
continued, 18.6 s after the restart of all, and 5.5 and 5.8 s after the two heals, at load averages of 8 to 80; nodes with
empty or old data directories voted again after 29.2 s (138). Of the eight transactions sent once at a node with a
backlog, five had receipts in 5.4 to 9.3 s and **three were lost** in the restart of all nodes: two had missed one block in
12 s, and one had missed three in 53.7 s, which include the next pause.

After the [fix of block repair](block-repair.md), the model that wrote that fix ran the unchanged audit once at `741a943`: **no
violation**, and all 48 planted ones were detected. A new receipt came 11.3 s after the restart of 34, 13.8 s after the
group member continued, 17.9 s after the restart of all, and 6.0 and 6.4 s after the two heals, at load averages of 22 to 33;
nodes with empty or old data directories voted again after 23.8 s (62). Of the eight transactions sent once, five had
receipts in 5.8 to 10.9 s, one after 53.3 s, which include the next pause, and **two were lost** in the restart of all nodes.
The audit damages no block, so it does not exercise the repair.

A model that did not write the fix ran it again on the same executables: **no violation**, and all 48 planted ones were
detected. The five times to a new receipt were 9.2, 7.9, 18.7, 5.6 and 6.3 s, at load averages of 19 to 67, and nodes with
empty or old data directories voted again after 38.1 s (58). Of the eight transactions sent once, six had receipts in 5.5 to
9.0 s and **two were lost** in the restart of all nodes, and later proven expired: one had missed one block in 10.9 s, and
one four blocks in 52.9 s, 36 of them with its entry node stopped. 367 of the 1,400 transfers of the backlog were lost with
their killed entry nodes, which the guarantees permit. Two exports timed out in a pause.

## Rewrite for protocol version 2

The earlier tools were outside the repository, and knew only format 1. A model that had not written the system wrote
`audit/` from `docs/`, the OpenAPI document and the responses of a devnet. This time it read no source of the node or
the SDKs. [audit.md](../docs/testing/audit.md) has the scenarios, the checks and what they omit.

### Method changes

| Decision | Reason | Cost |
| --- | --- | --- |
| The audit signs every account transaction, and `bench` adds no load. | A model of the ledger can then execute whole blocks. One comparison of roots checks all receipts, retired IDs, accounts, items and draws, where the earlier audit followed only its own accounts. | About 200 tx/s instead of 3,000 |
| The model's input is the block bodies, not the receipts. | It decides by itself which inclusions are no-ops. One crash run had 2,041 repeated inclusions, and executing any of them twice would have changed a root. | Validators' entries are not specified, so the client finds its transactions by a constant suffix of the salt. |
| Three devnets of 10 in turn | Groups of 6 let 3 stopped nodes deny a threshold while a quorum runs. Groups of 7 let the chain advance among 3 Byzantine nodes. | No large group, and no `--wan` |
| A timeout has its own exit code. | The load average on 32 cores was 50 to 270. The safety checks bound an event by the start or the end of a request, so a delay cannot fail them. | After a timeout, heights above the reference archive's tip are not checked, and that one planted violation goes undetected. |

### Runs

Release builds, on 10 processes of one shared 32-core machine, without injected delay. Each row detected 49 of 49 planted violations.

| Commit | Scenario | Heights | Requests | Executed transactions | Restarts | Snapshots installed | New groups | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1542ca6` | crash | 115 | 20,569 | 10,362 | 41 | 4 | 7 | 2, of event order |
| | byzantine | 123 | 25,422 | 15,056 | 13 | 2 | 8 | 8, of event order |
| `1542ca6` | crash | 179 | 35,213 | 18,813 | 102 | 17 | 11 | 11, of event order |
| | byzantine | 128 | 31,581 | 18,492 | 13 | 2 | 9 | 2, of event order |
| `1542ca6` | crash | 204 | 35,706 | 19,942 | 71 | 14 | 12 | 0 |
| | byzantine | 125 | 26,568 | 15,068 | 13 | 2 | 8 | 0 |
| `f92c34d` | crash | 176 | 33,748 | 17,673 | 90 | 13 | 11 | 0 |
| | byzantine | 139 | 32,197 | 18,836 | 13 | 2 | 8 | 0 |
| | slashing | 76 | 9,223 | 5,940 | 0 | 0 | 4 | 0 |
| `f92c34d` | crash | 149 | 31,671 | 18,250 | 63 | 3 | 8 | 0 |
| | byzantine | 113 | 25,882 | 14,446 | 13 | 4 | 5 | 0 |
| | slashing | 74 | 9,206 | 5,871 | 0 | 0 | 6 | 0 |
| `be233b9` | crash | 157 | 32,128 | 18,480 | 67 | 9 | 9 | 0 |
| | byzantine | 111 | 25,965 | 15,285 | 13 | 1 | 5 | 0 |
| | slashing | 76 | 9,251 | 5,854 | 0 | 0 | 8 | 0 |

The schedules changed between runs, and the last two, of about 310 s each, have the committed ones. No wait timed out. All three Byzantine
validators were slashed wherever they ran, and no correct one. In the last four `byzantine` runs, both sides of the partition
notarized different blocks. In the first run at `f92c34d`, a new receipt came 0.1 to 3.7 s after each repair.

The runs at `1542ca6` required current state to be at most 3 rounds old. The promise then became 15 s for short rounds, and
the check followed it. The later runs used 15 s, although their builds still promised 3 rounds.

### Findings

- **Draw events were not in execution order**, as `api.md` claimed. In one block, receipt 20 created draw 54 and receipt 24
  cancelled draw 50, but the cancellation's event came first. The guess that the node derives events from a block's final
  records, and so loses the `open` of a draw that is cancelled in the same block, was wrong: a workload for that case got both
  events. The changes that transactions make ascend by draw ID, on every node. The first response changed the docs and
  the model to that order, which was wrong: release `5491069` did report execution order, so the audit had found a
  regression. The ledger now restores the order, and the model requires it again.
- **The docs did not define the order in which a block executes.** Segment after segment gave another receipt root. So did
  six ways to interleave them from the first segment. The indices in receipt proofs showed a round robin that starts at
  `height mod n`, with the proposer's batch last. `encoding.md` now has that, the body's format, the batch hashes and
  the producer's signature; `ledger.md` has the order of `draw_root`. Everything else in the model matched at the first attempt.
- **The first schedules tested less than they seemed to.** The Byzantine nodes counted hundreds of forged messages, but no
  node logged a ban. Correct nodes had disconnected them after an earlier equivocation, which the diagnosis showed as
  6 connected neighbours of 9. Equivocation is now last in its scenario, and the other offences have their own devnet.
- **After a restart of all nodes, no lane is live for about 9.5 s.** That follows from `lanes.md`: 6 s until the terms end, and
  3 s of notice. The proposers' batches carried this load meanwhile, but they hold only 128 KiB for each block.
- Still unspecified: the encoding of validators' entries, and how `account_seed` gives keys. The audit uses the four wallet
  files and creates its other accounts. No route names a lane's producer, so it tries each identity key on a batch's signature.

## Groups, keys, collections, draw rules and statements

A further model, which had written none of the system and read none of its source, listed the promises of these features and
extended the audit. [audit.md](../docs/testing/audit.md#checks) has the list. Its sources were the docs and `/v1/openapi.json`.

### Method changes

| Choice | Reason | Cost |
| --- | --- | --- |
| Direct checks of keys, caps, draw rules and conservation, beside the model | The model follows the documented rules, so it would agree with a node whose rule breaks a promise. It skips a stale entry by its check height; the direct check asks only which key signed. | The roots cover no signature, so the record stores the key of each. |
| Most new planted violations change what a client is recorded to have signed. | A changed block fails its signature before any rule is checked. A cap that is one lower makes the true mints exceed it. | They test the checker, not the node. |
| Statements are compared by their totals for each height, transaction, cause, item and draw. | The docs fix neither the order of a block's rows nor whether two prizes share one. | Order and `counterparty` are compared only between nodes and restarts. |
| A run without a stale entry, a rollback, a refund, a royalty or one of five failures is incomplete. | A race that never happens passes every check. | One short run had only 4 royalties, so mints became twice as frequent. |
| A second process checks a record while the next scenario runs. | In turn, the five scenarios would take about 555 s. The whole run took 453 s. | Reports appear at the end. |

### Two steps restored

`393e696` had dropped `split-view`, because it followed an equivocation and so reached nobody. It also replaced up to three partitions
by one, and only printed whether both sides had notarized. Neither version had required that.

Each now has a devnet whose faulty validators are still connected, and whose groups hold all 10. In a group of 7, a side of three correct
nodes has a threshold only for some samples of members; in a group of 10 it always has. A wait that times out fails the run.

| Step | Required |
| --- | --- |
| `split-view` | It acts, a height becomes final in a later view, and all three validators are slashed. |
| Partition | Both sides notarize different blocks in one view; then recovery, and all three are slashed. |

The notarizations are known from the Byzantine nodes' logs, since the API serves none. `split-ranks`, `split-prepares`, `late-body` and
`late-votes` are new to the audit, and must act too.

### Runs

Release builds of `a56237c`, on 10 processes of one shared 32-core machine, without injected delay, at load averages of up to 430.
Each row has no violation and no timeout, and detected 89 of 89 planted violations.

| Scenario | Heights | Executed transactions | Groups applied; rolled back | Key changes; recoveries | Stale entries | Royalties | Refunded purchases | Statements; rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crash, 74 restarts | 214 | 27,345 | 1,048; 412 | 90; 86 | 1,775 | 59 | 89 | 774; 183,922 |
| byzantine | 126 | 18,852 | 840; 298 | 69; 72 | 1,255 | 31 | 122 | 581; 121,129 |
| slashing | 82 | 7,822 | 338; 134 | 27; 14 | 237 | 15 | 32 | 337; 57,740 |
| split-view | 72 | 6,421 | 296; 94 | 24; 16 | 237 | 13 | 49 | 317; 47,912 |
| double-notarization | 69 | 7,619 | 356; 113 | 30; 22 | 390 | 4 | 35 | 347; 55,198 |

Two more whole runs, with other seeds, had the same verdict: one of `a56237c` in 438 s, and one of `c1ec7e9` in 455 s. In the last, the partition
of `byzantine` produced no double notarization, while the new scenario did. One of its scenarios refunded only 3 purchases, so most draws now
sell a ticket in the group that creates them. Only `split-view` and `double-notarization` ran again after that change.

### Findings

- **One group can sell an item without its royalty, with the seller's own account.** The seller mints and lists a plain item, the
  buyer buys it, and the seller transfers the collection's item. In one record a seller thus kept all 1,001 coins for an item with a royalty of 100%.
  That follows the specified rule, which counts only `Transfer`. The docs named only a second account or a separate payment as ways around it.
- **The audit could not parse a block since `2e011a9`**, which put a length before each batch's entries. The docs had the change, but the parser did not. CI only lints the audit.
- After that correction, the model gave every root at the first attempt. It had to guess that a transfer of 0 does not cause `RoyaltyBypassed`, and took
  the first serial number, the JSON of the rules and the fields of a statement's opening row from the OpenAPI document. The docs now state these.
- The planted violations exposed two weak checks in the first draft. A false `fee` cancelled out in a row whose cause is `fee`. And the guess that
  `/v1/balances` returns one proof for each leaf was wrong: it returns one for each account, so an omitted duplicate went undetected.
- In two of the three `slashing` runs, `equivocate-batches` did not act, and only two validators were slashed. That scenario still does not wait for its behaviours.
