# Independent check of version 4's promises

## Problem

Only one scenario of the [audit](../docs/testing/audit.md) had run on version 4, and the version's new promises had no checks of their own. A model that had written none of the code listed the promises, extended the audit and checked recorded histories.

## Promises

| Promise | Check |
| --- | --- |
| One verifiable beacon for each height | A pairing under the recomputed group's key, and equality on all nodes |
| Final blocks never change | Every status, block and certificate against one verified chain |
| A transaction is saved once final, and executes at most once | A model reproduces each receipt root; every outcome matches |
| Reads are final, ordered and recent | Each record against the model at its height; monotonic heights; age |
| The chain pauses instead of forking, and resumes | No block without a quorum and thresholds; a receipt after each repair |
| Nobody predicts or steers a draw | No beacon before the previous final block; recomputed winners |
| History proofs, offline draw proofs, streams, pages, statements, atomic groups, keys, collections, draw rules, conservation, errors, restarts and slashing | The audit's earlier checks |
| **New:** a channel applies in order and exactly once | Applied numbers are 0, 1, 2 and so on, without the model's rules |
| **New:** channels and key histories have proofs | Leaves, paths and both certified roots against the model |
| **New:** no delayed transaction undoes a later one | Some listings are sent 0.5 to 3 s late. Each record's changes must apply in order of signing. |
| **New:** every visible height has a proof | Each status is followed by a request for its certificate or history proof |
| **New:** the confirmed time never falls | Served summaries rise by a round interval for each height |
| **New:** a history is complete or fails | Traversals across nodes; the `first_height` of each page and each 410 |

These runs do not check expired keys, upgrades, relaunches, history stores, sampling, joins, overload, damaged files, fsync or any latency target. [The guarantees](../docs/spec/guarantees.md) name the tests of those promises.

## Method

All runs used the dev profile, with up to three devnets on 4 cores of a shared machine. Its load average was 50 to 450, so the times are only upper bounds. Build A is `7211016b`, and build B is `2a5b0b15`, which also sorts a channel's transactions within a block.

A second recorder, outside this repository, uses the audit's model on 7 validators and 2 observers. It also checks account histories, transaction lookups, key paths, logged votes and the command line.

## Results

No correct node served a false block, beacon, record, outcome, page or proof in 614,000 requests. Each passed audit run detected all of its 107 or 108 planted violations, and each run of the second recorder all 24.

| Audit scenario | Build, seed | Heights | Requests | Restarts | Longest wait for a receipt | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `crash` | A, 1 | 218 | 63,596 | 82 | 2.0 s | Passed |
| `byzantine` | A, 1 | 160 | 46,792 | 13 | 3.1 s | Passed |
| `slashing` | A, 1 | 63 | 10,775 | 0 | 0.5 s | Passed |
| `double-notarization` | A, 1 | 74 | 11,594 | 0 | 0.9 s | Passed |
| `crash` | B, 2 | 8 | | | | Incomplete: SIGHUP |
| `crash` | B, 2 | 338 | 56,737 | 22 | | Timeout: an error in the audit |
| `crash`, corrected | B, 2 | 215 | 61,184 | 69 | 3.2 s | Passed |
| `byzantine` | B, 2 | 219 | 66,942 | 13 | 2.1 s | Passed |
| `slashing` | B, 2 | 66 | 10,701 | 0 | 0.4 s | Passed |
| `double-notarization` | B, 2 | 69 | 14,723 | 0 | 2.7 s | Passed |
| `split-view` | B, 2 | 78 | 12,564 | 0 | 0.4 s | Passed |
| Clock steps, not in the repository | B, 1 | 218 | 43,537 | 46 | 4.8 s | See below |

| Second recorder | Build | Heights | Requests | Longest wait for all nodes |
| --- | --- | --- | --- | --- |
| Random faults | A | 332 | 53,553 | 3.0 s |
| Pauses of 65 s | A | 117 | 53,106 | 7.2 s |
| 4 retained blocks | A | 328 | 60,904 | 42.2 s, while two archives executed 300 blocks from genesis |
| Disks lost in turn | B | 533 | 47,524 | 6.0 s |

**Clock steps.** With libfaketime, timestamps jumped by 3,600, 121 and 481 s and fell three times, beside restarts with lost data. The confirmed time rose by exactly 500 ms at each step, and was at most 250 ms ahead of the true time. One check failed 738 times: it compares a beacon's arrival with the previous block's timestamp, which presumes true clocks. No beacon preceded that block's finality or its confirmed time.

**Documented limits that occurred.**

- A lagging node refused 47 submissions that had executed above its height, with `invalid_signature` or `draw_closed`. The second checker counts that as a violation, but a refusal promises nothing. The command line never reported one.
- After the loss of its data, a node's status went back to a lower height. No current read did.
- Pruning nodes answered `unknown` for old receipts.

## Findings

- **The audit expected version 3's statements.** A pruning node with a new index now answers 410 instead of shortening the period, so the audit polled until its timeout. Seed 1 had passed without that case. The reader now repeats the request from the error's `first_height`, which gives the same rows as before. A shortened default period is now a violation.
- **A visible height briefly has no records.** Between a snapshot's installation and the next certificate, the node states its old height and answers 503 for records. That affected five requests. The node releases the old ledger's memory there, and the manual now states the limit. A tight loop through three installations got every history proof.
- **The manual said that an empty tree is omitted from the summary.** The first model followed it and reported 54 violations. The trees of key histories and channels are always present. Their leaves and `proof=true` were documented incompletely too.
- **The guarantees** named one removed test among 135, described a removed fallback, and had a fee test under the wrong promise.

## Wrong guesses

- The run that stayed at height 8 looked like a chain that does not resume. Its three stopped nodes had died of SIGHUP 0.3 s after their SIGSTOP, so the group lacked its threshold. Neither the node nor the audit sends that signal, and its sender is unknown. That run was detached from its shell; the next two were not.
- Four records of build A failed on an early receipt root, because they had been checked with build B's model. They agree with their own build's model.
