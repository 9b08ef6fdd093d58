# Cheaper heights, shorter timers and the worst liars

## Problem

At 10,000 validators a node received about 12 certificates for each height, and 4 to 5 copies of each group signature. It checked six pairings. A message costs about 75 µs at each end, so the copies cost about as much as the pairings. The roofline is one copy of each of five artifacts, and two votes to six aggregators.

## Method

`study latency` now charges CPU time: 1 ms for a pairing, the other [BLS costs](roles-at-ten-thousand.md), and 75 µs for each sent or received message. The 1.5 ms of a product of two checks comes from an earlier microbenchmark. Each thread has its own core, and account signatures and execution are not charged. Temporary switches disabled one change at a time, and shortened the warm-up. Simulated figures are **one seed** with 500 ms rounds, 100 small transactions a second and one correct entry node for each. Differences of 0.2 s under faults are noise. 10,000 validators were not simulated: 1,000 already take 1.9 GB.

## Fewer copies and pairings

- A node gets a result from the three nearest connected relays of its column, instead of up to eight. A relay now forwards however it has learned the result, so a path fails with probability 0.3 instead of 0.51. With 30% silent relays, three paths miss 2.7% of the nodes, and a quorum can spare 4.8%. Two would miss 9%.
- Rank 0's notarization goes only toward the vote collectors until `S + D`. Each relay decides that itself, so no message changed.
- Other nodes verify it in one pairing product with the prepare certificate. The 128-bit weight is a hash of both claims, as in the search for invalid shares, so the replica needs no secret.
- A block and its prepare vote share one fsync. The separate one dated from when the vote waited for the notarization.

| Validators and faults | | Messages for each node and height | BLS time, ms | Receipt mean / p99, s |
| --- | --- | --- | --- | --- |
| 2,025, healthy, 6 heights | Before | 63.9 | 10.3 | 1.14 / 1.58 |
| | After | 39.9 | 9.6 | 1.14 / 1.59 |
| 300, crashed, 20 heights | Before | 56.5 | 10.9 | 1.57 / 2.36 |
| | After | 54.6 | 11.0 | 1.53 / 2.35 |
| 300, `censor,withhold,drop-relay`, 20 heights | Before | 53.4 | 10.1 | 1.79 / 2.95 |
| | After | 51.6 | 10.5 | **1.97 / 3.14** |

The healthy gain is about 0.009 core by the model's costs. The relays and the notarization were not measured apart. **Silent relays now cost 0.2 s more.** Using all eight relays after a slow height would win that back, but would add messages exactly when machines are short of CPU. The pairings fell less than expected, because a header's parent certificate usually differs from the node's own and needs its own check.

## Shorter timers, which are not adopted

With rounds of at most `D`, views 0 and 1 had `d = 0.6D`, and so a hold of 500 ms and an inclusion age of 600 ms. Ranks 1 to 4 still proposed at `S + 0.4D`, and a member signed the next proposal after `2d`. An eligible rank 0 suppressed worse ranks for `1.5D`, since most nodes no longer see its notarization. Cells are the p99 in seconds. The mixes with a star also have `late-shares,censor,withhold,drop-relay,stay-live`.

| 30% are | Validators, heights | Present timers | Short timers |
| --- | --- | --- | --- |
| Just crashed | 128, 80 | 2.48 | 2.25 |
| Down, and without ranks or collectors' roles | 128, 80 | 1.90 | 1.90 |
| `censor` | 128, 80 | 2.51 | 2.25 |
| **`late-body`\*** | 100, 60 | **5.22** | **5.02** |
| `split-ranks`\* | 100, 60 | 4.75 | 4.00 |
| `split-prepares`\* | 100, 60 | 4.58 | 3.93 |
| `split-view,late-shares,censor,invalid-shares,invalid-votes,stay-live` | 100, 60 | 4.38 | 4.00 |
| Censors, and paused producers; six seeds | 56, 20 | 3.19 to 4.30 | 3.43 to 4.74 |

The inclusion age passed its check. With `withhold-batches` and 1% loss, most of 100 nodes found 1 of 220 proposals of rank 0 incomplete, and at least one node 4.

But the timers failed three fault tests of the simulator. Paused share collectors and producers gave a p99 of 5.57 s, against a limit of 5 s. Without lanes, a height ended in view 7 instead of 3. `late-body` split no view among 20 validators. The causes were not found, and may be changes of the random schedule: before any change of this page, the last row ranged from 3.65 to 5.91 s. 
A second attempt measured each timer by itself, also on slow hosts, where each poll and job waits for up to 100 ms and a commit takes 1.07 s. Cells are the mean / p99 of receipts in seconds, averaged over two seeds of 64 validators and 50 heights.

| Shorter | Crashed | `late-body`\* | Slow hosts: healthy | Crashed | `late-body`\* |
| --- | --- | --- | --- | --- | --- |
| Nothing | 1.40 / 2.19 | 2.22 / 4.45 | 2.03 / 2.65 | 2.60 / 3.67 | 3.10 / 5.46 |
| Turns and view timer | 1.35 / 2.10 | 2.25 / 4.33 | 2.10 / 2.78 | 2.72 / 3.73 | 3.28 / 5.22 |
| Hold and inclusion age | 1.40 / 2.19 | 2.12 / 4.11 | 2.02 / 2.64 | 2.62 / 3.68 | 3.13 / 4.96 |
| Wait for the next share | 1.40 / 2.19 | 2.22 / 4.33 | 2.03 / 2.65 | 2.62 / 3.71 | 3.17 / 5.32 |
| All | 1.35 / 2.10 | 2.13 / 3.80 | 2.11 / 2.83 | 2.70 / 3.65 | 3.24 / 5.00 |

Only the turns shorten the heights with crashes, and they slow those of slow hosts: rank 0's proposal then probably misses the 300 ms in which nodes prepare it without a notarization. The shorter wait for a share changes less than a seed does. The shorter hold gains 0.3 to 0.5 s against `late-body`\*, and is the one to try again. Its risk is late verification of batches, which the simulator does not charge, and which busy hosts have. **No part is adopted.**

`late-body` is the worst of these four mixes, and misses the target of 4.5 s with either timers. `plans/liars.toml` runs it.

**No valid run on real processes exists.** That plan ran once on `b8196983`, with phases of 45 s, 32 emulated nodes and 3,000 transactions a second, on 32 cores with a load average above 100. It had no violation, but a p99 of 21.9 s with late bodies and 12.8 s with invalid signatures. Nodes refused many submissions with 429, and 6 to 11% of the packets were late. In a concurrent comparison with `9d59d59c`, half of the packets were late, and both builds had an infinite p99.

## Earlier steps, each by itself

| Step | Setting | p99 without, s | With |
| --- | --- | --- | --- |
| Stored share keys | 400 validators, 200 groups, `invalid-shares`, 10 heights, short timers; a derivation is charged 530 ms | 2.78 | 1.77 |
| Ranks and collectors only for live validators | The first two rows above; producers are not filtered | 2.48 | 1.90 |
