# Why chosen victims miss the target on 24 nodes

## Problem

`plans/chosen-victims.toml` gave 24 emulated nodes a p99 of [8.4 s](catch-up-after-a-pause.md#what-remains), where the simulator gave 3.2 to 4.5 s. The target is 5 s.

## Cause

With 7 victims, the quorum is all 17 running nodes. When the attacker replaces victims, it needs each released one, which must first fetch and execute the blocks of its pause. The simulated runs were too short for a long pause.

Each row is one emulation of two of the plan's phases, for 45 and 15 s, after `ff5317c1`. It had 24 nodes on 20 cores of an idle machine, 500 ms rounds and 3,000 tx/s. The last two columns are from the nodes' logs of executed blocks and signed votes.

| First roles of the two phases | Their p99, s | Late packets | Longest height, s | Blocks that its last voter fetched |
| --- | --- | --- | --- | --- |
| Producers; proposers | 4.9; 3.8 | 0.6%; 1.3% | 3.1 | 10 |
| Proposers; share collectors | **5.3**; 2.6 | 1.1%; 0.3% | 3.1, in view 1 | 1 |
| Share collectors; vote collectors | 3.1; **5.5** | 0.2%; 4.6% | 3.9, in view 1 | 43 |
| Vote collectors; vote candidates | **6.8**; 4.9 | 0.8%; 1.9% | 5.4, in view 1 | 4 |
| Vote candidates; aggregators | 3.7; 3.7 | 0.2%; 2.8% | 2.1 | 40 |
| Aggregators; all roles | 3.6; **7.5** | 0.3%; 5.9% | 6.0, in view 1 | 54 |

Phases with fixed victims meet the target. The misses have two forms:

- **A long pause ends.** A node fetched and executed 40 to 54 blocks in 2.5 to 5 s.
- **The victims change at each height,** as proposers and vote collectors do. Each change waits 1 to 2 s for a few blocks, and one height can span several changes.

The longest height of each miss also took a second view. Members sign a further proposal for each hold without a notarization, so such a wait probably ends with two. That was not traced.

`study latency --minority chosen-alternating-sets` reproduces the first form without CPU time or TCP. With 24 validators, 70 heights and 280 kB/s, six seeds gave a simulated p99 of 5.0 to 7.6 s, before `7326128c`. For the second form, `chosen-vote-collectors,vote-backups` gave 4.7 to 4.9 s with three seeds, so only the emulation misses the target there.

## Options

Simulated with 200 kB/s and three seeds. None was adopted.

| Block download | p99, s |
| --- | --- |
| 16 heights, and 8 to 32 open requests, as today | 4.8, 6.8, 5.5 |
| 64 heights | 4.8, 6.5, 5.5 |
| Also 32 to 64 open requests | 4.7, 6.6, 7.0 |
| Also up to 128, and 8 at one peer | 4.6, 4.3, 6.5 |

The windows were the wrong guess. Seven nodes download from ten, each of which serves 5 MiB/s. At 280 kB/s that takes at least 4% of the pause (computed), so a longer pause defeats any tuning until a snapshot is cheaper. Voting before execution would remove the wait, but validators would then prepare blocks whose parent state they cannot check.

From 600 validators on, 100 victims and 100 released ones leave a quorum (computed), so this cause does not apply there, unless other faults use up that margin.
