# Samples that a block cannot steer

## Problem

Version 1 sampled a group's members at the end of block `h`, with `randomness[h]`, from a list that exits in block `h` had just changed. That randomness is public while the block is built. Removing one validator shifted every later index, so each subset of exits gave a different sample, and the attacker could search. 30% of 10,000 validators got 203 of 400 seats with 31 exits. Join positions had the same flaw, and entries also decided whether a DKG started with this beacon or the next.

New groups also omitted the whole exit queue. With 3,000 correct validators queued, the faulty share of the rest is 43%, and 0.13% of groups have a faulty threshold.

## When to sample

| Option | Result |
| --- | --- |
| Decide in block `h`, and sample with `randomness[h + 1]` | Sound, but each kind of sample needs a pending record in the state |
| Sample at the end, from a copy of the parent state | Sound, but every step has two states to choose from, and one wrong read brings the flaw back |
| Run the sampling steps first | Sound by construction: nothing of the block is in the state yet |

**Decision:** sample first. The header counts as content too: the proposer chooses the signers of the parent certificate, which decide ejections, and whether to include the state signature, which decides exits. So the whole epoch step precedes them. The cost is one height: an exit starts its DKG in the next block, and a bond in an epoch's last block waits for the following epoch.

Members now come from a shuffle of the whole set that skips the omitted ones. Omitting a validator then replaces at most that member. This matters for the groups of version 1: a steered one can compute the next beacon early, which defeats any rule about order.

## Whom to omit

Omitting nobody would be safest, but in a set of 5 one departure makes a group unfit, so no exit could ever complete. The limit is 5% of the set, or one. If all 500 are correct, the probability of a faulty threshold rises from 2^-57.8 to 2^-49.1. Validators whose exit is already fixed count toward the limit, or they would add another 0.5%.

| Test, with epochs of 4 | Whole queue omitted | 5% or one |
| --- | --- | --- |
| Replace all of 4 validators | Height 43 | 103 and 107 |
| Replace all of 50 | 203 | 265 |

The small test's bound rose from 100 to 120 heights for that reason: each of the four exits now needs its own DKGs.

While groups of version 1 serve, nobody in the exit queue is omitted. Departed validators still are. Otherwise a set of 4 with one slashed member could never create a fit group, and the old groups would serve forever.

## Exited members

The estimate for a group at its departure limit, about 2^-34, assumed that a random 8% leave. Faulty validators have no reason to leave, though. If the 31 that leave are all correct and stop, the probability that the rest cannot sign is 2^-23.6. So an exited member now has to send heartbeats until its last group retires, or pay the ejection penalty.

On a devnet of 13 with `ejection_timeout` 16, a validator that had exited at height 24 still had its whole bond at height 78. It was stopped then, and had paid the penalty by height 108.
