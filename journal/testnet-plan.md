# Running a testnet by a plan

## Problem

A run of 10,000 processes on 250 machines happens once. Each machine gets one command, no process accepts commands from elsewhere, and about 200 kB can be fetched from each host. A bad run must still be reported.

## Coordination

Reasoning; only the last option was built.

| Option | Result |
| --- | --- |
| A controller that calls an agent on each host | Rejected: it is a remote command channel, and a real partition cuts it. |
| Phases by block height | Rejected: a partition stops the height, so `heal` would never come. |
| Phases on the wall clock, and node sets from a seeded order | Chosen. It needs synchronized clocks. |

The sets are prefixes of an order by hash, not equal shares of each host. With 30% of 10,000 nodes, every one of 250 hosts has a faulty node.

## The start of lying

| Option | Result |
| --- | --- |
| Restart the liars with the Byzantine executable | Rejected by reasoning: the phase would begin with a second crash of 30%. |
| Run it on those nodes from the launch | Rejected by reasoning: the healthy figures would not be those of the production node. |
| Run it, honestly, from the last start before the lie, and then write its `behaviours` file | Chosen. |

A running Byzantine node only warns about an unknown name and stays honest, so a misspelling would have cost the phase. Each host therefore runs `dervanta-byzantine check` first, and records the liars' action counts.

## Size of a host's record

With named fields, a node's row for one phase was estimated at 270 bytes, or 108 kB for 40 nodes and 10 phases. Compression would have kept the names, but the file would no longer be plain JSON. The rows, samples and observations are arrays instead.

Measured with 40 nodes on one host, 9 phases, no load and 5 s rounds for 4 minutes: 62 kB, of which the phases took 5.6 kB each, a height 142 bytes and a sample 60 bytes. Extrapolated to 25 minutes, 12 phases and the longer numbers of a large network, that is about 160 kB. The supervisor used 3.9 s of CPU in 234 s and 24 MiB, with the development profile at a load average of 79.

## Start-up

250 hosts of 40 nodes, 200 groups with 4 dealers, 2 million accounts and 5 million items. Single runs of the release profile on 6 threads of a shared 32-core AMD EPYC guest. Only one host's nodes ran, so the times exclude connecting.

| Step | Load average | Wall time | CPU time |
| --- | --- | --- | --- |
| `prepare` | 85 to 41 | 68 s, of which the ceremony took 59 s | 348 s |
| One node, until it serves its API | 24 | 1.9 s | 1.75 s |
| 40 nodes at once | 23 | 13.6 s | 1.7 s for the one that was sampled |
| The same after a rebuild of the ledger | 64 | 25.9 s | |

The expectation was that 40 simultaneous loads of the genesis would need work. They did not: a node's peak memory equals its final 207 MiB. The ceremony is the largest cost, but it runs once, before any host is rented, so nothing was changed.

## Churn

The fault runner's operator calls the CLI, with a wallet, a checkpoint and the node's key directory on the same machine. `churn` has no access to a spare's disk. It derives the spare's identity from the seed, and sends the bond with the SDK.

With 40 nodes and a partition into halves of 20 s, a bond and an exit that were due in the pause became final 1.4 s and 3.4 s after its end, each at its first attempt.

## Mistakes in the first version

Both were found by reading, not in a run.

- A signal to the whole process group also ends the nodes, and the last phase would have listed all of them as unexpected exits. Exits after a signal are no longer recorded.
- The record and the control files were written with fsync, in the loop that applies the actions. Forty simultaneous snapshots could have delayed an action. They are now only renamed.
