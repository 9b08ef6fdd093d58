# Finality by a vote of all validators

## Problem

Threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548) finalizes by waiting: some time after a round is notarized, an observer takes the common prefix of the notarized chains as final. That is safe only while the network meets its delay bound. A prize that has been paid must stay paid through a partition of any length.

All probabilities here are computed, not measured: exact hypergeometric tails for a group of 400 drawn from 10,000 validators, 3,000 of them faulty.

## Option 1: finalize by waiting

Split the 7,000 correct validators evenly, and let the faulty ones sign on both sides. Each side then has 6,500 signers, and falls short of 201 in a group with probability 2.4e-10. Both sides notarize, both timers expire, and two histories are final.

Reasoning: finality that rests on what an observer did not see also gives a light client, or a restarted node, nothing to verify.

## Option 2: a larger quorum inside the group

Two quorums of `q` share `2q - 400` members. The group can fork if that many are faulty, and stalls if more than `400 - q` are silent.

| Quorum | P(can fork) | P(stalls with 30% silent) |
| --- | --- | --- |
| 201 | 1 - 6e-62 | 1.0e-17 |
| 240 | about 1 | 5.4e-6 |
| 267 | 0.067 | 0.067 |
| 280 | 8.7e-6 | 0.48 |
| 294 | 2.2e-13 | 0.93 |

No row is acceptable in both columns, because 30% is too close to a third for a sample of 400. Larger samples converge slowly: with a two-thirds quorum, 1,000 members can fork with probability 0.0078 and 2,000 with 1.3e-4.

## Option 3: all validators vote (chosen)

Two quorums of 6,667 share at least 3,334 validators, which exceeds 3,000 with certainty. The group still chooses the block, so that the votes rarely split.

The voting rules are Simplex (Chan and Pass, ePrint 2023/463). Reasoning for it over a protocol with view-change messages that carry each validator's lock: every vote in a view is on one of a few identical messages, so any quorum aggregates into 48 bytes and a 1,250-byte bitmap.

We run it for one height at a time, without pipelining. The next beacon has to wait for finality anyway ([beacon-release.md](beacon-release.md)).

## Cost

- Two votes of all validators at each height, of 4 hops each: 2 to collect and 2 to broadcast.
- With 30% silent, 6,667 of the 7,000 correct votes (95.2%) must arrive. A row's 6 aggregators are all faulty with probability about 7.3e-4, and retries widen the set.
- The chain pauses when a third of the validators are unreachable. A group of 400 would usually still sign with 45% missing (it fails with probability 0.023).

[finality-model-check.md](finality-model-check.md) has the evidence for the rules.
