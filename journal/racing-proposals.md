# Racing proposals

This is the design of protocol version 1. Lanes replaced its streams; see [lane-proposals.md](lane-proposals.md).

## Problem

A group member signs the best eligible proposal that it holds, and signs again if a better one arrives before a notarization. When rank 0 is late, a view can thus have two notarizations. Each validator prepares only one block in a view, so the votes may split and the view may time out. Large blocks and slow gossip widen that window. The target is that 99% of heights with honest proposers are final in view 0.

## Design

- An open stream holds back worse ranks, so the transfer time of a body does not start a race.
- Members stop signing at the first notarization that they see.
- A worse rank adopts the verified batches of a silent one, so the two blocks share most of their bytes.
- A second notarization shortens the view timer to four rank delays.

No alternative was built or measured. [finality-rule.md](finality-rule.md) explains why two notarizations are safe.

## Simulated

`dervanta-simulate study races --heights 300`: 100 validators, all in the group, 100 Mbit/s uplinks, and 1 MB offered in each round. Runs without a race use the eight regions.

A forced race suspends rank 0 from 50 ms before the round's end for 1.1 to 2.1 s, so that it proposes around the same time as rank 1. Each hop then takes 0 to 300 ms, and a two-hop broadcast 300 ms on average. The longer rounds give blocks of 1.3 MB. A height is *contested* if two blocks got shares.

Times run from the round's end to the last node's commit certificate, so those of a race include the suspension.

| Scenario | Contested | Two notarizations | Final in view 0 | With one: mean / max, s | With two: mean / max, s |
| --- | --- | --- | --- | --- | --- |
| Healthy | 0 | 0 | 300 of 300 | 0.73 / 0.85 | |
| 30% crashed, proposers included | 0 | 0 | 300 of 300 | 1.10 / 3.62 | |
| Forced race | 289 | 35 (12%) | 295 of 300 | 2.74 / 3.64 | 3.74 / 9.24 |
| Forced race, 30% crashed | 251 | 16 (5%) | 295 of 300 | 3.63 / 5.17 | 6.05 / 11.30 |

No failure in 300 heights bounds the rate of view changes at 1% with 95% confidence, if heights are independent. Of the 51 heights with two notarizations, at least 41 were still final in view 0, and the slowest took 11.3 s.

## Limits

- Races between two disjoint bodies and races in a group of 400 were not measured.
- Overload causes races too. A first version of the study offered far more than a block holds, because the ledger ignored its padded transactions and nodes forwarded them again. With 100 correct nodes and the earlier pull timeout of 1 s, 8 of 20 heights were contested, 2 had two notarizations, and 1 needed a later view. [body-dissemination.md](body-dissemination.md) describes the limit of the push tree at full blocks.
