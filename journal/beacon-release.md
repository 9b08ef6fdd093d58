# Releasing a beacon only after finality

## Problem

In threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548), members sign the next beacon as soon as they see a notarization. A round can have several notarized blocks, and which one survives is settled later. The beacon is unbiased, but the ticket list that it is applied to can still be chosen.

Reasoning, as a counterexample: a faulty proposer gets two versions of a draw's closing block notarized, with different ticket lists. The next beacon appears, and a faulty next proposer extends the version in which it wins. For a holder of a small fraction `p` of the tickets, two independent lists raise the chance to `1 - (1 - p)^2`, nearly double.

## Options

None of these was measured; the comparison is reasoning.

| Option | Result |
| --- | --- |
| Release on notarization | The counterexample above |
| Release on the prepare certificate | Saves one vote. But a view can have both a prepare and a skip certificate, and a fresh block is then justified, so the list can still change. |
| Release early, and decide a draw by the beacon `k` heights later | Safe only if the closing block is final within `k` heights, which a partition defeats |
| A second signature for applications, released on finality, like the Internet Computer's random tape | Safe, and lets heights overlap. It costs another threshold signature at each height, and users must know which of two values is the safe one. |
| One beacon, released on the commit certificate | Chosen |

## Why it is enough

A beacon needs 201 shares. The faulty members of a group hold that many with probability 4.1e-18 (computed: exact hypergeometric, 400 of 10,000 with 3,000 faulty). Otherwise some correct member has sent a share, and so a commit certificate for the previous block exists.

The certificate need not be durable at that member. The commit votes behind it are, so no later view can finalize another block.

Faulty members can learn the value slightly before others, but cannot suppress it: the correct members alone fall short of 201 with probability 1.0e-17 (computed). For the same reason there is no fallback group. A fallback would turn withholding shares into a choice between two values.

## Cost

Heights cannot overlap. The beacon, the notarization and both votes are sequential, which the round interval has to cover. A member sends its share on the certificate, without waiting for the block's execution.
