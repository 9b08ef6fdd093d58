# Pausing the holders of roles on real processes

## Problem

Random faults rarely hit all holders of a role. The step `pause_roles` has to, in the fault runner, the emulator and on hundreds of hosts, and must never exceed its number of victims.

## Options

| Option | Result |
| --- | --- |
| The tool derives the roles from the API's validators and beacons | It would repeat the construction of a height's context. A node now serves the result of its own role functions as `GET /v1/roles`. |
| Each host chooses by itself | Hosts read at different moments, so the union of their victims can exceed a third of a small network. |
| All read one node's history of roles | That node could never be a victim, and as a collector it would protect a whole epoch. |
| **The first host chooses, and the others read its schedule** | Kept. The reaction time of 2 s covers the distribution. |

The tool ignores validators that select themselves, whose roles end within about that time. It learns of a producer from the block that schedules it, about one height after the beacon.

## Numbers

The p99 in seconds, on 32 emulated nodes with 9 victims at 1,500 tx/s, on a shared machine. Each column is one run, with phases of 15 to 30 s. The first two precede the end of silent terms after 2 s. Up to 1.6% of the packets were late with 500 ms rounds, and 6.2% with 5 s rounds.

| First role | 5 s rounds | 500 ms | 500 ms, at `c97e9362` |
| --- | --- | --- | --- |
| Producers | 7.4 | 3.3 | **5.5** |
| Proposers | 9.1 | 3.5 | 3.9 |
| Share collectors | 6.9 | 3.3 | 3.1 |
| Vote collectors | 7.8 | 3.9 | 3.4 |
| Aggregators | 7.1 | **5.2** | 3.4 |
| All roles | 8.0 | 4.0 | 3.3 |

The bold figures miss the target of 5 s. In the last run's miss, two consecutive heights took 2.4 and 1.9 s in view 0, for a cause that was not isolated. The simulator's best order, of share collectors, producers and vote collectors, gave 3.6 s over 50 s. Up to 12 purchases of a phase missed the close of their draw.
