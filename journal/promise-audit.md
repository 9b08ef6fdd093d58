# Independent audit of the promises

## Problem

The testkit's checker shares its types, encodings and verifier with the node, so one mistake can be in
both. Nobody had checked either that the docs suffice for a client. [guarantees.md](../docs/guarantees.md)
lists the promises.

## Method

A model that had not written the system wrote a client in Python, outside this repository. It uses PyNaCl
for Ed25519 and arkworks for BLS, and no code of the project. Where the docs were insufficient, its author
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
| No client could be written from them. They lacked a transaction's bytes, ID and signature, the proof leaves, the state root, the key-change hash and `select_winners`. | [encoding.md](../docs/encoding.md) |
| They did not say which block's groups a beacon selects from. | `protocol.md` |
| The API serves no vote keys, so a client cannot verify a commit certificate. | Stated in `encoding.md` |
| After a loss of data, a node's status height goes back: 9 times in run 2. | Stated as a limit |
| In run 2 a block became final as the 50/50 partition began. Proofs at its height got 503 `unavailable`, because it had no state certificate. | Stated as a limit |

Two rehearsals failed through the auditor's wrong guesses:

- With groups of 6 among 10 nodes, killing 3 paused the chain until the test ended. The selected group held
  all three, and its threshold is 4. The 30% bound gives progress only with large groups.
- The client assumed the genesis keys for a short run. During the Byzantine phase the active groups fell
  from 11 to 6, and valid beacons then failed its check. It now follows the key changes.

## Not covered

- Commit certificates are checked for their block and signer count, not their signature.
- SIGKILL keeps the page cache, so the runs do not test fsync.
- The runs have no item operation, rolled-back safety log, clock error, join, exit or activation of a new group.
- A client sees only what the API serves. The simulator, not this audit, checks that no share of a beacon leaves early.
- The bench only supplies load. It is not told which nodes are Byzantine, so its own checker reports
  violations from the start of `false-api` on; it reported none before.

## Repeat on the final code

The same audit ran again at `8a68c0d`, on 100 processes at 3,000 tx/s. It found no violation and
detected all 19 planted ones. Resume times were 4 to 18 s, at load averages of 60 to 270. Nodes with
empty or old data directories, among Byzantine peers, voted again after 46 s.
