# Shortening the critical path

Of the p99 from submit to receipt, 4.95 s is the wait for the next block. Only the rest can change:
forwarding, and the stages from the block's timestamp to its state certificate. Each node exports those
stages as histograms, and `bench` prints them beside their rooflines.

## What each change gained

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Push batches along the first pull's paths | 1,000 processes, one run each; mean time to commit | 1,060 ms | 840 ms |
| Erasure-coded push instead (not kept) | 1,000 processes, three runs each; p99 | 6,530 to 6,565 ms | 6,513 to 6,609 ms |
| Intern item names, and keep prices sparse | 40 processes, reference state; mean memory | 380 MiB | 219 MiB |
| Fall back sooner in a confirmed stall | 100 processes, 34 restarted; time to a new receipt | over 30 s on 8 cores | 9 to 24 s on 32 shared cores |
| Record reads on the I/O thread | One node; reads for each core-second | 9,500 | 36,200 |

The memory row mixes two changes: the devnet's items went from 5 million distinct names to 1,000. With
distinct names the new layout would save far less. The resume row also changes the machine; the
simulator's test of the same change resumes in under 10 s instead of over 15 s.

Details are in [body-dissemination.md](body-dissemination.md), [restart-fence.md](restart-fence.md),
[read-path.md](read-path.md) and [ledger-state-layout.md](ledger-state-layout.md).

A profile of the baseline at the reference load gave 32% of a node's CPU to signatures and share
recovery, 27% to execution, 18% to peer connections, 17% to the replica and 7% to clients. No function
had more than 6%, and the total was within the budget, so CPU was not optimized further.

## What is left

At 2,000 processes the median receipt arrives 1,673 ms after the block's timestamp, against a roofline
of 924 ms. Two gaps make up most of it.

| Gap | Size | Cause | Not done, and why |
| --- | --- | --- | --- |
| Header to body | 269 ms, against 54 ms | 9 of 13 batches were still pulled. The backlog at the start of a round delays the forming of the push tree (reasoning). | Keeping the tree across heights needs a root that changes with the proposer. Coded push is the alternative at larger sizes or fuller blocks. |
| Commit to execution | 361 ms, against 60 ms | 40 processes execute the same block at the same moment on 8 cores. With 17 processes on a machine and blocks of 0.46 MB it was 40 ms. | Executing ahead of finality would hide about 60 ms on a machine of its own. It needs an undo log in a ledger that never rolls back. |

| Other candidate | Decision |
| --- | --- |
| Prepare without waiting for the notarization | It would save about 200 ms, but a proposer that splits the votes would then cost a view of 10 s instead of nothing. Not built. |
| Cached share keys for the search for invalid shares | With 30% of members sending invalid shares, the notarization's p99 was 2.0 s instead of 0.5 s, and the receipts' p99 was 8.3 s. That is within its target. A collector now derives the keys as soon as it is selected; see [share-collectors.md](share-collectors.md#invalid-shares). |
| Other counts of aggregators and collectors | Not varied. Prepare and commit take 235 ms each, against 216 ms. |

## Mistakes in measuring

- Two load generators ran by accident against each of three networks, so those runs had twice the stated
  rate. The receipt counts in the nodes' logs showed it. One is reported at its true 2,000 tx/s,
  and two were repeated.
- The first run of 2,000 processes with liars did not tell the bench which nodes lie. It counted 809
  violations, all of them raw answers of Byzantine nodes, and was stopped before its final check.
  `--untrusted-nodes` came from that.
- A schedule with both `drop-relay` and `selective-reveal` failed because the second never acted: the
  first had dropped its messages. They are run separately.
