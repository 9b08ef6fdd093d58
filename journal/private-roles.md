# Private ranks and volunteers

## Problem

Every role followed from public values and had a fixed size. On `cd89f561`, pausing the 12 proposers of two views stopped 80 nodes for 89 s, until the fault ended. Pausing the eight primary collectors of one role raised the p99 of 32 nodes from 3.0 to 8.8 s. A role had 32 holders with its backups, at any network size.

The attacker considered here knows everything public. It disables any 100 validators, or 30% of a smaller set, 2 s after choosing them, and can release one to take another. The targets are a p99 of 5 s with 500 ms rounds, and 12 s with 5 s rounds.

## Proposers

| Option | Result |
| --- | --- |
| More public ranks in each failed view | The ranks must exceed 100 before a view succeeds. |
| Only private ranks | Members must wait for a possibly better ticket at every height, and nobody can prepare before the notarization. |
| Five public ranks, then tickets (chosen) | A view that is notarized within `1.4d` needs no ticket. |

Ed25519 signatures are not unique, so a ticket is a signature of the BLS vote key. A ticket is not part of a block, and validity never depended on a rank, so sync, replay, the audit and clients did not change. Evidence of two proposals needs no ticket either.

## Collectors and aggregators

The first plan was a public order of backups that continues until everybody has had a turn. Arithmetic rejected it. With 100 victims the attacker disables the primaries and eleven sets, which is 18 s for one step, and by releasing used sets it stays ahead for ever. Senders whose retries are out of step would also meet at one collector only after a cycle of 1,250 retries.

| Option | Why not |
| --- | --- |
| Votes to the whole row, sums to the whole column | With 30% down, a column has 70% of the rows with 70% of their votes, which is no quorum. |
| A volunteer dials the senders, without a ticket | It cannot know the volunteer aggregators, or reach a sender that accepts no connection. |
| Tickets numbered by the retry | After a restart in a pause, nodes disagree about the number. Without a check of it, liars grind tickets. |
| Tickets numbered by the wall clock, in a broadcast offer (chosen) | It needs the clocks that progress already needs. The three public sets remain, and need none. |

One set of volunteers collects both shares and votes, which halves the offers. Aggregators need no ticket, since an offer reaches one row and is not relayed.

A timeout for each step would not do: a height has three steps in sequence, and the attacker reaches its other roles once it lasts 2 s. A node therefore keeps volunteering for `4R + 40D` after one timeout. It still sends to the primaries, because a message to a silent one costs no time.

Computed for 10,000 validators:

| Mechanism | Healthy | While active |
| --- | --- | --- |
| Rank tickets | Nothing | One signature at each node in a view; 2.3 proposals and pairings for each turn |
| Volunteer collectors | Nothing | For each draw: 4 pairings and 28 messages at each node, and about 1,000 inbound dials at each volunteer |
| Volunteer aggregators | Nothing | 6 to 12 offers a second at each node; 12 to 16 dials at each volunteer |

## The search for the best attack

Simulated with `study latency --minority chosen-...`: eight regions, 100 transactions a second, one seed, 30 to 40 heights of 500 ms or 8 of 5 s. The attacker spends its 30% on the classes in the given order. The simulator has no dials and no CPU time, and terms still ended by heights. Cells are the p99 in seconds.

| Victims | Validators | 500 ms | 5 s | 500 ms, 5 heights, no volunteers |
| --- | --- | --- | --- | --- |
| None | 64 | 1.27 | | |
| Share collectors | 128; 64 without volunteers | 2.27 | | 4.39 |
| Those and their backups | 128; 64 without volunteers | 2.58 | | 13.9 |
| Aggregators | 64 | 3.15 | | 6.79 |
| Aggregators | 32 | 3.49 | | |
| Share collectors, producers | 32 | 3.57 | | |
| Producers, share and vote collectors, volunteers | 128 | 3.83 | | |
| **Share collectors, producers, vote collectors** | 64 | **4.60** | | |
| Proposers | 64 | | 7.35 | |
| Proposers, share and vote collectors | 64 | | 7.85 | |
| Proposers, aggregators | 64 | | 8.34 | |
| **Proposers, producers, share collectors** | 64 | | **8.51** | |

With short rounds, only a role that outlasts a height is worth a victim. The run against producers and aggregators at 128 validators has no figure, because one transaction expired. Its probable cause is the study's client, which submits to one node that the attacker can then pause for good.

On 32 real processes, with 9 victims, 500 ms rounds and 1,500 tx/s on a busy machine, one run of each class gave 3.3 to 4.0 s. **Aggregators gave 5.2 s, which misses the target.** The suspected cause is an aggregator's wait of `D / 2` for half of its row, twice in each height. On `c97e9362`, which still has that wait, aggregators gave 3.4 s, but **producers and proposers together gave 5.47 s**, for an unknown reason.

## What remains

- A collector that suspects the primaries takes row sums from every validator. Each of 3,000 liars can then cost it one pairing before its ban, against 720 otherwise.
- Liars that delay a step by `2D` keep the volunteers active.
