# Share floods

## Problem

A group of 400 makes three threshold signatures at each height. If shares are gossiped, each crosses every link of the mesh. [share-collectors.md](share-collectors.md) gives the options and the choice: members send shares directly to 8 collectors, and each retry doubles that set, up to 32. This entry measures whether the collectors become a hot spot, and whether retries become a flood.

## Simulated

`dervanta-simulate study shares --validators 1000`: groups of 400, eight regions, 3 heights. Each figure is the largest of those heights, in encoded bytes without the transport's framing. A node's bytes are sent plus received, and a link's are both directions. In the second row, the first 8 collectors of each height never run.

| | Whole network, kB | Busiest node, kB | Busiest link, B | Round's end to commit, mean / max ms |
| --- | --- | --- | --- | --- |
| Collectors, healthy | 594 | 76 | 372 | 627 / 815 |
| Collectors, all first ones down | 1,727 | 144 | 372 | 2,998 / 3,976 |
| Gossip in the group (computed) | 161,280 | 806 | 100,800 | |

The gossip row assumes a mesh of degree 8 in which each of 3 × 400 shares crosses each link once, at 84 bytes, the size of the largest share message. Gossip that stops at the threshold would need about half of that. The busiest node of the second row may be a crashed collector, which is charged for what is sent to it.

In both runs no share went to a node outside the group, and no node sent a share after it had received or combined the signature. The simulator checks the first property in every schedule, and `tests/simulator/studies.rs` checks the second.

## Cost of a retry

Losing all first collectors triples the share traffic and delays the commit by 2.4 s. Reasoning: the notarization and the next beacon each wait one retry interval of 1.5 s. With 30% faulty, this affects 6.5e-5 of the heights (computed), so the interval stays.
