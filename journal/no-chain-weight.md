# No chain weight

## Problem

Threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548) starts a round on any notarized block of the previous one. Forks are therefore normal. It gives a block of rank `k` the weight `2^-k`, and proposers extend the heaviest chain.

## Options

The comparison is reasoning; a weighted variant was not built.

| Option | Result |
| --- | --- |
| Keep weights, and finalize behind the tip | The chain grows during a partition. It needs a block tree, a fork choice, speculative execution or unexecuted parents, and a bound on the unfinalized suffix. |
| Extend only a final block | Chosen |

The beacon of height `h+1` does not exist until block `h` is final ([beacon-release.md](beacon-release.md)), and without it there are no ranks. A proposer thus has exactly one possible parent, and a weight would have nothing to decide.

Ranks keep their other purpose, which is to make the members of a group prefer the same proposal within a view.

## Consequences

- State is never rolled back, and a header can commit to the state after its parent.
- A node holds the candidates of one height only.
- The chain does not grow while finality is stalled. Blocks that are not final could not pay a prize or confirm a purchase, so users lose nothing by that.
