# Share collectors instead of flooding

## Problem

Threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548) gossips signature shares to the network. We need three group signatures at each height: the beacon, the notarization and the state certificate. A relay has to verify a share before it passes it on, or one faulty peer could fill the network with invalid ones.

## Options

Totals are computed for one signature, with 10,000 validators and a group of 400, from the measured costs in `docs/benchmarks.md`: 0.83 ms to verify, 7.0 ms to interpolate and 4.0 ms to derive a share key. No alternative was built.

| Option | Share deliveries | CPU |
| --- | --- | --- |
| Flood the network | At least 201 × 10,000 = 2.0 million | 174 ms at every node, which also needs the share keys of every group |
| Flood the group, as Dash's quorums do (DIP 7) | 80,000 to 160,000 | 174 ms at every member |
| One collector | 400 | 7.8 ms at one node, but it is faulty 30% of the time |
| 8 collectors (chosen) | 3,200 | 7.8 ms at 8 nodes |

A collector is not trusted, since everybody verifies the result against the group key. It can only fail to deliver.

| Attempt | Collectors | P(all faulty), exact hypergeometric |
| --- | --- | --- |
| First | 8 | 6.5e-5 |
| Second | 16 | 4.2e-9 |
| Third and later | 32 | 1.7e-17 |

The widening stops at 32, and there is no last resort of gossip. At that size the risk is about the same as the 1.0e-17 that the group itself cannot sign.

## Invalid shares

A collector interpolates first and verifies once. If 30% of members send invalid shares, 201 arbitrary shares are all valid with probability 3e-32, so the slow path is the normal one under attack. Checking 400 shares singly costs 0.33 s, and deriving their keys up to 1.6 s (computed). The work is therefore a job outside the state machine, verified shares are kept for the next attempt, and the senders of invalid ones are banned. A share comes directly from its signer over an authenticated link, so the ban hits the right peer.

A collector knows its role from the beacon, most of a round before the first share, so it derives the share keys then, on the low-priority key-setup thread. Reasoning: deriving them on first use puts the 1.6 s on the path to the notarization, and deriving them for every group at activation spends it at 400 members, of which 8 collect at a height.

With 200 groups a collector rarely serves the same group twice, so at 10,000 validators the keys would be derived at every height, on the critical path. A collector knows its role more than 3 s before the shares arrive, and now derives them then, at low priority. That costs 1.6 s of CPU at 8 nodes for each height, with or without liars. In the reference run the median notarization took 968 ms with 30% sending invalid shares, against 586 ms without. No run of that size lacks the change, so its own gain is computed, at about 1.2 s.
