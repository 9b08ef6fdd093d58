# Equivocation and bounded signing

## Problem

In threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548), a member signs every proposal of the best rank that it has seen. Abraham, Malkhi, Nayak and Ren (ePrint 2018/1153) observe that one faulty proposer can thus cause any number of signatures and messages. The best rank is faulty in 30% of views.

## Options

The comparison is reasoning.

| Option | Result |
| --- | --- |
| Sign every best-ranked proposal | Unbounded work |
| Sign only the first proposal of the best rank | The proposer gives each half of the group a different block. Neither reaches the threshold, and no worse rank is signed. |
| Treat two proposals as proof against the rank, and move to the next | Chosen; this is the repair of Abraham et al. |

## Bounds that follow

| Quantity in one view | Maximum |
| --- | --- |
| Ranks | 12 |
| Proposals that a node stores or relays | 2 for each rank |
| Blocks that a correct member signs without a restart, and that a collector accepts from any member | 12 |
| Notarizations that a node stores | 4 |

The original ranks every validator. We stop at 12, because the view timeout has to outlast the last rank's turn, and a new view draws new ranks. All 12 are faulty with probability 5.2e-7 (computed: exact hypergeometric, 3,000 of 10,000 faulty), which costs one view.

## What remains

An equivocating proposer can still get two blocks notarized: with 120 faulty members, each block needs only 81 correct ones. The prepare votes may then split. That costs a view and never safety. A second notarization cuts the view timer to 4 rank delays, to limit the loss.

## Evidence flooded the proposers

Found on 1,000 processes, 300 of which signed conflicting votes at every height, equivocated and sent
invalid shares and votes. p99 was 52 s. Forwarded traffic was 81 kB for each node and block, against
1.2 kB in a healthy run of 2,000, and latency grew through the run. That run also had twice the intended load by
accident, so it does not show how much of this the evidence caused. The mechanism is from the code.

Each aggregator submitted evidence against each offender in its row at every height. A block executes
16 proofs, so most were never included, and the forwarder sent them to every proposer for 60 heights,
ahead of clients' transactions, even after their offender was slashed. Runs of 10 to 100 nodes had not
shown it, since a few blocks slash all of their liars.

A node now holds one proof for each offender, drops it once the state has no use for it, and submits at
most one at a height. About 64 validators submit at a height, whatever the size of the network. The same
mix at the intended 3,000 tx/s then gave a p99 of 14.9 s and 4.4 kB of forwarded traffic.
