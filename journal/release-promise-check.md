# The promises, checked before the release of version 4

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

## Problem

No sweep of the fault schedules had run since the market, the standby roles and the history stores were added. Real processes had never lost an unsynced write, and the upgrade had one run under load. A model that wrote none of that code made this check.

## Promises and checks

Each [violation](../docs/testing/load-testing.md#checks) is a check of clients' records, and applies in every schedule.

| Promise | Check |
| --- | --- |
| One verifiable beacon for each height | `ConflictingBeacon`, `InvalidBeacon` |
| Final blocks never change | `ConflictingBlock`, `ConflictingState`, `MissingBlock`; no conflicting vote in a log |
| A transaction is saved once final, and executes at most once | `ReceiptMismatch`, `UnexpectedInclusion`, `RecordMismatch`; `resubmit` |
| Reads are final, ordered and recent | `HeightRegression`, `StaleAnswer`; `partition-70` |
| The chain pauses instead of forking, and resumes | `group-at-threshold`, `kill-quorum`, `partition-50`, `partition-liars` |
| Nobody predicts or steers a draw | `EarlyBeacon`; the replay's winners; `late-purchases` |
| Coins, items, groups, keys, collections, draw rules and the market | The replay's receipts and roots under the extended mix; `CoinsNotConserved` |
| No censorship; pay only for votes; slashing only of liars | `censors`, `faulty-producers`, `faulty-relays`, `free-riders`; the logs |
| An old or empty disk catches up before it votes | `old-data`, `empty-data`, `old-safety-log`, `missing-safety-log` |
| Anybody can join, and groups are replaced | `turnover` |
| Anything final stays provable | `lost-archives`, `published-history`; `history verify` |
| An upgrade does not fork, and stored data opens | The runs below |

Streams, list pages, statements, channels and offline draw proofs are left to [the audit](../docs/testing/audit.md). Expired keys, clock steps, damaged files and samples have only the simulator and the tests that [the guarantees](../docs/spec/guarantees.md) name.

## Fault schedules

All runs used release builds without LTO, 4 to 27 nodes on loopback and 300 tx/s, six schedules at a time on 8 shared cores.

At `ff5317c1`, 57 of 69 schedules passed, and none had a violation. In 11 failures, transactions expired after a 429, after `not_synced` or without a rejection, and one of them left a transaction without an outcome. In the twelfth, a request timed out.

All 12 overlapped a build in the same scheduler group, with load averages of 190 to 310 on 32 cores. By `schedstat`, the nodes' admission threads then waited 110 s for each second that they ran. Each of the 12 was repeated once with its seed, at a ratio of about 18, and passed.

| Commit | Mix | Passed at once | Passed when repeated once with the seed |
| --- | --- | --- | --- |
| `ff5317c1` | Default | 57 of 69 | 12 of 12 |
| `98085eab` | Extended, with the market | 67 of 69 | 2 of 2 |
| `1af88897` | The same | 57 of 69 | 11 of 12 |
| `5fe78dfb`, 16 at a time on 32 otherwise idle cores | The same, with new seeds | 69 of 69 | |

Each sweep offered about 1.8 million transactions, and no run had a violation. That of `1af88897` shared its cores with the simulator and other runs at first, when the ratio was 190 and all 12 failures occurred. Their repetition had a ratio of 20.

- **A 429 hid `draw_closed`.** Each failure at `98085eab` was one expiry after a 429. A recorded run showed that a late purchase is resent until it expires, so its last answer is arbitrary. `overloaded` no longer replaces that cause. Two other readers accepted this, with two limits: the check trusts a node's `draw_closed`, and passes a timely purchase that was delayed beyond its close.
- **The generator can exhaust a payer.** One transaction of the repeated `published-history` expired after `insufficient_fee`. A created account had spent all but 91 of its 10,000 coins, and `sample_payer` selected a holder of the currency without regard to its coins. That run has no record of the transaction itself. Such a holder now needs the same balance as any other sender, and the schedule then passed once with that seed.

The simulator passed 1,000 new storage seeds: 500 from 2,000,020,000, and 500 from 2,000,021,000 at `1af88897`.

## Power loss

| Option | Assessment |
| --- | --- |
| A loop device whose image is copied | It needs root, and ext4 commits every directory at any fsync. |
| FUSE | It needs a daemon for each node. |
| A preloaded library that records each fsync | Chosen. It keeps only what POSIX guarantees, and existing schedules run unchanged. |

At `ff5317c1`, `crates/testing/power-loss/power-loss.toml` and `published-history` passed with the library. So did 61 power losses of 7 nodes in 200 s, with 500 ms rounds and 18 key setups. Afterwards `history verify` accepted the store, and an archive's index equalled a rebuilt one in 68,000 rows of 175 accounts. As a control, `restart-all` failed when the fsyncs of blocks, snapshots and safety logs were skipped.

The plan passed again at `1af88897`. Three runs of the 61 power losses at 1,000 tx/s had no violation, but failed for their expiries: 1 after `insufficient_fee`, 9 closed purchases after a 429, and 42 after a 429 on the oversubscribed cores.

## The upgrade and stored data

Seven nodes of `cd89f561` ran with `--wan`, 1 s rounds, rotating groups and 400 tx/s of the extended mix. Two were killed 9 s before the others. All were upgraded, one of them late, and every old transaction was sent again under new load. Both archives then had to repeat each of the old client's 25,750 outcomes, and its blocks and beacons.

The first run found a bug in `bench`, not in the node. Its replay never activated version 4 in its membership, so it paid proposers the whole reward and reported false violations. The [earlier run](version-4-activation.md#a-run-under-load) preceded that rule. After the fix, the run had no violation. Version 4 began 5 s after the restart. Of 580 transactions in flight, 22 applied, 9 failed and 549 expired; the new nodes refuse old purchases, as documented. A run at `1af88897` had no violation either. The old `bench` itself reports mismatches from the first block of version 4, whose rules it lacks.

The stored devnets of all three releases resumed, repeated all 54 stored receipts and passed `history verify`. Those of versions 2 and 3 also passed `bench`.

## Checks that had been changed

| Check | Judgement |
| --- | --- |
| The simulator's `record_served_data` | Weaker: it excused a repaired block at every stop. It now does so only at a power loss, after which a surviving block is due again. |
| `published.rs` | Weaker: 40 extra blocks hid the original cases of versions 1 and 2. Only version 3 needs them, and now gets them. |
| `draw_closed` in `records.rs` | As strict. That refusal is permanent, and only `not_synced` fails to replace it. Both forms trust the node's cause. |
| `faulty_peers/collector.rs` | As strict. It runs the new jobs, and counts their pairings against the same limits. |
| The grant queue's test | Stricter. |
| The audit's closing rule | It matches the specification, but its invariant uses the same closing time as its model. |
| Deferred roots | No defect was found by reading. The key log, migrations and certified states get fresh roots. |
| `expect_whole_history` | It stopped at the height of the last `expect_progress`, which was 4 of 370 in one plan. It now reads the current height. |
