# Liars that split views

## Problem

The known behaviours gave a p99 below 4 s with 500 ms rounds, but they acted at once or at random. New ones wait until just before each deadline: `split-ranks`, `split-prepares`, `late-body`, `late-shares` and `late-votes`. With `censor`, `withhold` and `drop-relay` they reached 9 to 11 s, and they sign nothing that is slashable.

If 30% withhold their votes, a view fails once 4% prepare another block. A faulty rank 0 can arrange that in any view, so the number of failed views was geometric with ratio 0.3, and each was longer than the last.

## Options

Shorter views alone do not suffice. The p99 lies at about four failed views, and a view cannot fail in much less than 1.3 s (computed). The second view must therefore not depend on a proposer. Every node knows the notarized blocks of a split view, so the group signs the lowest again. That rule is about choice only, and leaves the finality rules as they are.

Simulated with 48 validators, eight regions and 100 heights. Cells are the p99 in seconds. Each column also has `late-shares,censor,withhold,drop-relay`.

| Rules | Seed | `late-body` | `split-ranks` |
| --- | --- | --- | --- |
| Carried block, old timers | 0 | 7.91 | 6.88 |
| Also a hold of `2d`, a skip at the second notarization, and no growth of `d` before view 4 | 0 | 7.06 | 6.34 |
| A hold of `1.5d`, and a better proposal signed after `0.6d` | 0 | 6.35 | 5.88 |
| No carried block, old timers | 1 | 9.40 | 10.90 |
| All of the above | 1 | 6.12 | 5.96 |
| Also an inclusion age of `2d` | 1 | 5.89 | 5.78 |
| Also entry nodes retry after 700 ms | 1 | 5.45 | 5.38 |

The hold and the inclusion age stay at `3d` with long rounds. There a proposal can lack megabytes, and the group is known early enough to give it a batch alone. The worst of four mixes with 5 s rounds was 8.5 s.

A search over 26 mixes found none clearly worse than these two, except `split-view,late-shares,censor,invalid-shares,invalid-votes` at 6.5 s. Most further behaviours made the attack weaker. Liars that all declare one region gave 4.4 s with `censor,withhold,drop-relay` at 256 validators. On 500 real processes at `65aa26d`, before the last two rows, the three mixes gave 6.1, 6.65 and 6.0 s.

## Stragglers

Other seeds were much slower without any split. A node with mostly faulty neighbours missed broadcasts, and asked random ones for up to 3 s while the quorum needed its vote. Every other status now goes to the row peer that last delivered something. With `censor,withhold,drop-relay`, two of six seeds fell from 5.8 and 10.6 s to 4.0 and 3.9 s, and the other four moved by less than 0.3 s.

## Result

Four seeds shortly before `f11e100`, with its routing of entries, gave 4.2 to 5.8 s for `late-body`, 4.5 to 5.8 s for `split-ranks`, and 5.2 to 6.8 s for the mix with invalid shares and votes. They exclude the seed described below.

## What remains

- **Faulty primary collectors.** In one seed all eight vote collectors of an epoch were faulty. Each vote then waited for its retry, a height took 4 s, and the p99 was 12 s. The probability is 0.3^8 for each role and epoch in a large set. Sending to backups at once after a retry would fix it, but would double the row sums and add dials exactly when machines are overloaded.
- **A stronger adversary,** which is not implemented, could split view 1 too. It needs a third notarization, or a prepare certificate that it shows to half of the group. Carrying a block in every view would let it repeat that for ever, so only view 1 does, and later views have the geometric tail again.
