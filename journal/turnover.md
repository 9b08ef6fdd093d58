# Testing a complete turnover

## Problem

Bonding, observers, on-chain DKG and key following each had tests, but had never run together on real processes.

## Choices

The comparisons are reasoning.

| Question | Options | Decision |
| --- | --- | --- |
| Order of joins and exits | All joins first takes `2N` epochs, and never changes both at once. All at once starts with groups of 4, since new groups omit exiting validators | The exits start when half have joined: about `1.5N` epochs |
| The load's node list | Add a method that replaces a client's endpoints, or list every node from the start | List every node. Half of the endpoints are dead at the start and at the end, which also tests failover |
| Proof of a vote | `last_seen_height` also rises with a heartbeat | The replay records the signers of each verified commit certificate |

## Results

Dev profile, on a shared 32-vCPU guest at a load of 30 to 70. Every run passed, with every block in view 0.

| Validators | Cores | Rate | Duration | Last genesis duty | Longest gap | p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 8 | 50/s | 73 s | Height 80 | 0.50 s | 0.29 s, 0.54 s |
| 4, with the test's flags | 2 | 20/s | 82 s | Height 72 | 0.60 s | 0.41 s, 0.72 s |
| 50 | 8 | 300/s | 310 s | Height 240 | 2.15 s | 0.88 s, 1.99 s |
| 50 | 8 | 300/s | 334 s | Height 243 | 2.92 s | 0.97 s, 4.61 s |

## Bugs

**An equivocating proposer went unpunished.** Of 5 validators, one sent two blocks in each of its 44 turns over 244 heights, and no node logged evidence. No node relayed the proposals. One half and the proposer notarized one block, and the other half fetched its header, which carries no signature. The answer to a header request now includes the proposal. The slashing test then passed five times in five.

This detection is best effort: the responder must still be in that view, and the requester must be one of the 8 primary collectors. A proposer that deceives too few nodes to be needed for the quorum can still escape.

**No command could exit a devnet's validator.** `wallet new --devnet-account` refused the indices of the owner accounts.

## A wrong guess

The heartbeat test first took a genesis validator's position to be its ID, and so never saw it absent from a certificate. It now reads the position from the genesis state.
