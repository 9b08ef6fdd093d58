# One large and one long run of version 3

Both used a release build of `b7f331e`, once, on one machine with 32 cores. Other work kept the load average above 1,000 for minutes, so their latencies mean nothing.

## 440 processes

`dervanta testnet` ran 400 validators and 40 spares on eight loopback hosts, with 5 s rounds, eight groups of 100, short epochs and key setups, and 20 tx/s of the extended mix.
The plan took 24 minutes, with 200 joins or exits an hour. It killed 30%, returned a tenth of those with empty disks, cut off two regions, split the network evenly, and made 30% censor and then lie at random.

There was no violation in 102,566 answers, and no unexpected exit. All 28,300 transactions got a receipt, all 79 joins and exits succeeded, and 15 groups were activated. The chain paused only in the even partition.

## Two hours

`dervanta testnet emulate` ran `plans/random-faults.toml` on 24 nodes with default parameters. There was no violation in 602,039 answers, and no unexpected exit.

| MiB, at the repair that ends in minute | 30 | 50 | 70 | 90 | 110 |
| --- | --- | --- | --- | --- | --- |
| Memory of the largest pruning node | 109 | 112 | 114 | 112 | 112 |
| Memory of the larger indexed archive | 141 | 152 | 165 | 171 | 166 |
| Disk of the median node | 118 | 67 | 82 | 53 | 61 |

The archives' memory was level only in the last half hour, which is too short to exclude a slow growth.

Of 2,160,000 transactions, 2,343 expired. For 2,198 the last rejection was `draw_closed`. The other 145 last got `not_synced` or `overloaded`, all in the phase before one partition, while the machine was most overloaded. I did not check whether they were late purchases too.
