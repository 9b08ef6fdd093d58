# Measurements of version 1

These are the whole-system figures of the data path that streamed blocks from the proposer, with the targets of that time. "Current" means that code. Most runs used `--wan`, which [hid its weakness](packet-emulation.md).

Latency runs from a transaction's scheduled send time to its verified receipt, under open-loop load; see [load-testing.md](../docs/testing/load-testing.md). Every run below uses real processes, sockets, pairings and fsync, and ended with no violation. A row is one run unless it says otherwise.

| Term | Meaning |
| --- | --- |
| Delays | `--wan`: eight regions with round trips of 20 to 280 ms, and a 100 Mbit/s uplink for each process. Rounds are 5 s. TCP does not see these delays, so runs with them understate latency and traffic. |
| Reference state | 2 million accounts, and 5 million items that share 1,000 names |
| Small machine | A virtual machine with 8 cores of an AMD EPYC with AVX-512 IFMA, and 32 GiB. Several processes share it, so their bursts of work collide. |
| Large machine | A virtual machine with 32 AMD EPYC cores |
| CPU, memory, bytes | Means over the running nodes, unless stated. Memory is resident memory at the end of the run. |

```sh
dervanta devnet --wan --nodes 100 --accounts 2000000 --items 5000000
dervanta bench --devnet devnet/devnet.json --rate 3000 --duration 120s
```

[scale-testing.md](../docs/testing/testnet.md#a-run-at-scale) has the commands for several machines.

## Delay and loss on packets

192 processes on 24 small machines in eight regions, with an MTU of 1,500, cubic, the reference state, 3,000 tx/s and [new players](../docs/testing/load-testing.md#new-players), without `--wan`. Processes on one machine have no delay between them. The nodes are of `5aef561`, which streams blocks from the proposer instead of using lanes. [emulation.md](../docs/testing/emulation.md) gives such a network on one machine.

| Phase | p50 | p99 | Bytes received for each block byte | CPU (cores) |
| --- | --- | --- | --- | --- |
| Healthy, 0.1% loss | 3.94 s | 6.66 s | 1.50 | 0.072 |
| 30% killed, 0.1% loss | 4.83 s | **8.11 s** | 1.74 | 0.074 |
| Healthy, 1% loss | 7.76 s | **17.2 s** | **3.53** | **0.089** |

## Targets

The targets are for the reference network: 10,000 validators, 200 groups of 400, the reference state and 3,000 tx/s. Rows with 10,000 processes come from [its run](#the-reference-network). Misses are bold. The other rows are from the commits that their sections name.

| Measure | Target | Measured | Processes |
| --- | --- | --- | --- |
| p99, healthy | 7 s | 6.90 s; 6.93 s with churn | 10,000 |
| p99, 30% crashed, including the crash | 8 s | 7.41 s | 10,000 |
| p99, 30% lying | 15 s | 11.3 s | 10,000 |
| p99, if they also drop transactions or propose empty blocks | 25 s | 14.5 s with a random mix; 21.2 s if all do both at every height | 10,000; 100 |
| Block sealed to final, median | 1.2 s; 2 s with 30% crashed | 1.13 s; 1.39 s | 10,000 |
| p99 with 2 s rounds | 4 s | 3.1 s | 102 |
| Closing block final to winners known | 0.6 s | Median 0.42 s; **p99 0.69 s** | 10,000 |
| Rush of 12,000 tx/s for 60 s | Nothing lost; p99 back to 7 s within 120 s | Nothing lost; back after 20 to 30 s in [three runs](#one-large-machine) | 60 |
| Block size at 3,000 tx/s | 1.2 MB, and 25% more for key setup | 1.14 to 1.18 MB, and at most 0.30 MB | 10,000 |
| CPU, mean | 0.08 cores | 0.064; 0.067 with 30% crashed, 0.079 with 30% lying, and **0.089 while a restart or a backlog is absorbed** | 10,000 |
| Memory | 300 MiB | 266 MiB at height 31, **309 MiB at height 66, and 375 MiB at height 140, after all faults**. The current code needs [35 to 40 MiB less](#the-current-code-on-1000-processes) on 1,000, and [stays within the target](#memory) on 8 **except in a rush**. | 10,000 |
| Memory during a pause | Flat | Median 329 MiB before and after 35 s. It **grows** with pending transactions, up to their limit, and by [one certificate for each view](../docs/spec/protocol.md#limits). | 10,000 |
| Disk | 600 MiB for a short run | 325 MiB after 140 heights; 533 MiB with a snapshot | 10,000; 160 |
| Bytes received for each block | 2 times the block | 1.13 times, and 1.27 at the busiest node | 10,000 |
| Upload | 100 Mbit/s | 21 Mbit/s in the median node's busiest second. The busiest node reaches the cap. | 10,000 |
| Share traffic | None outside the group or after the signature | None; 76 kB for a height at the busiest node (simulated) | Group of 400 |
| CPU for a DKG of 400 | 4 s for a member; 0.1 s for others | At most 3.95 s; [0.09 s](../docs/benchmarks.md#key-setup-without-a-network) | 10,000; 1 |
| Active groups under churn | 190 | 200 to 201 for 400 s; [197 to 199](../docs/benchmarks.md#churn) for a day (simulated); **100 in a day of only exits** (simulated) | 10,000 |
| Reads for each core | 20,000 a second | 43,300; 30,200 with proofs | 4 |
| Resume after a heal; after a mass restart | 30 s; 60 s | 9.6 s, and 5 s with 30% equivocating on 100 processes; 19 to 21 s | 10,000; 100 |
| Empty disk to voting, reference state | 120 s | At most 44 s from blocks; 19 s from a snapshot | 10,000; 10 |

## The reference network

One run of 730 s at `0e5ba16`: 250 small machines with 40 processes each, and 4 load machines with 4 cores. All 2,189,994 transactions got a verified receipt. There was no violation in 211,555 checked answers, 72,644 values compared between machines, and four replays of the chain.

```sh
dervanta testnet prepare --hosts-file hosts --nodes-per-host 40 --spares-per-host 1 --seed reference \
  --directory net --wan --accounts 2000000 --items 5000000 --genesis-dealers 4 \
  --epoch-length 8 --dkg-phase-length 8 --activation-delay 2 --group-lifetime 3300
dervanta testnet start --plan journal/reference-run/plan.toml ... --threads 1 -- --snapshot-interval 1000
```

`prepare` took 48 s on a large machine. Every node voted within 33 s of its start.

![Latency over the run](reference-run/latency.svg)

Seconds, by send time. The other plots show [throughput](reference-run/throughput.svg), [heights](reference-run/chain.svg), [nodes](reference-run/nodes.svg), [stages](reference-run/stages.svg) and [resources](reference-run/resources.svg).

| Phase | Length | Event | p50 | p99 | Worst | Blocks in view 0 |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 110 | | 4.39 | 6.90 | 7.40 | 22 of 22 |
| Churn | 90 | 200 joins and exits an hour, from here on | 4.37 | 6.93 | 7.59 | 18 of 18 |
| Crash | 85 | 3,000 killed at once | 4.64 | 7.41 | 11.79 | 17 of 17 |
| Restart | 105 | They return, 300 with empty disks. The second figures include the last 15 s, whose sends can wait through the partition. | 4.85; 4.83 | 9.28; 40.5 | 14.3; 41.6 | 21 of 21 |
| Partition | 35 | The machines' network is cut in half | 36.5 | 54.5 | 70.3 | No block |
| Heal | 85 | The first block comes after 3.2 s, and the backlog is gone after about 45 s | 5.43 | 27.5 | 42.0 | 15 of 16 |
| Lie and drop | 115 | 3,000 [Byzantine](../docs/testing/byzantine-node.md) nodes run `random` | 6.76 | 14.5 | 24.6 | 20 of 20 |
| Lie | 105 | They run `invalid-shares,invalid-votes,equivocate,sign-everything` | 7.45 | 11.3 | 16.2 | 17 of 17 |

Stages, as p50 / p99 in milliseconds from the block's timestamp. A block that the partition interrupted puts the heal's later p99 beyond the histogram's 21.8 s.

| Stage | Roofline | Healthy | Churn | Crash | Restart | Heal | Lie and drop | Lie |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Header | 108 | 165 / 282 | 158 / 278 | 171 / 318 | 175 / 350 | 187 / 396 | 109 / 324 | 177 / 492 |
| Body | 162 | 426 / 888 | 395 / 775 | 383 / 911 | 521 / 1232 | 758 / 2214 | 736 / 1330 | 819 / 1294 |
| Notarization | 270 | 586 / 977 | 554 / 845 | 622 / 1082 | 698 / 1323 | 883 / 2298 | 1035 / 1500 | 968 / 1503 |
| Prepare | 486 | 849 / 1273 | 821 / 1129 | 989 / 1503 | 970 / 1823 | 1159 / - | 1379 / 1819 | 1869 / 2314 |
| Commit | 702 | 1128 / 1520 | 1098 / 1421 | 1387 / 1969 | 1260 / 2299 | 1467 / - | 1794 / 2319 | 2758 / 3080 |
| Execution | 762 | 1477 / 2001 | 1450 / 1986 | 1603 / 2269 | 1670 / 3065 | 1985 / - | 2442 / 3963 | 3343 / 4536 |
| State certificate | 924 | 1669 / 2131 | 1662 / 2015 | 1873 / 2360 | 1861 / 3384 | 2080 / - | 3048 / 4832 | 3928 / 4671 |
| Receipt | 924 | 1690 / 2144 | 1655 / 1958 | 1850 / 2533 | 1881 / 3143 | 2435 / 4404 | 3078 / 4689 | 4030 / 4607 |

Honest nodes, as median / busiest. The busiest by CPU is mostly a joining node that replays the chain, and the busiest by memory is one of the two with `--index`. Upload is the upper bound of a histogram bucket that is 10% wide.

| Phase | CPU (cores) | Memory (MiB) | Sent for each block (MB) | Received for each block (MB) | Peak upload (Mbit/s) | Disk (MiB) |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 0.063 / 0.303 | 265 / 443 | 1.38 / 5.00 | 1.58 / 1.78 | 21.1 / 106.7 | 53 / 181 |
| Churn | 0.064 / 0.252 | 295 / 482 | 1.46 / 4.70 | 1.57 / 1.75 | 21.1 / 106.7 | 85 / 197 |
| Crash | 0.066 / 0.556 | 309 / 502 | 1.33 / 5.15 | 1.48 / 1.66 | 23.2 / 106.7 | 115 / 231 |
| Restart | 0.072 / 0.896 | 329 / 524 | 2.23 / 5.23 | 1.59 / 1.75 | 30.9 / 106.7 | 169 / 311 |
| Partition | 0.018 / 0.971 | 329 / 524 | - | - | 5.6 / 88.2 | 170 / 312 |
| Heal | 0.085 / 0.538 | 351 / 558 | 2.26 / 6.09 | 2.25 / 6.50 | 23.2 / 106.7 | 217 / 397 |
| Lie and drop | 0.075 / 0.649 | 357 / 575 | 1.88 / 7.53 | 1.82 / 23.05 | 23.2 / 106.7 | 274 / 493 |
| Lie | 0.078 / 0.291 | 373 / 590 | 2.06 / 6.45 | 2.07 / 5.67 | 23.2 / 106.7 | 325 / 561 |

Restarted nodes voted after 30 s at the median and 44 s at p99, with or without their disks. Of 18 joins and 17 exits, 15 and 11 took effect before the end. The chain removed 148 more validators in the last two phases by slashing, and the active groups fell to 183 as slashed members made them unfit.

| Departure from a real network | Effect |
| --- | --- |
| 40 processes share 8 cores, and a tunnel carries the machines' traffic at about 1 core for each. Processors can differ between machines by up to a factor of 2. | Execution takes 350 ms of the critical path instead of about 70 ms. |
| Epochs, DKG phases, the activation delay and the group lifetime are shortened, and genesis groups have 4 dealers. | A DKG runs at all times, against 40% of the time with the defaults. |
| No node wrote a snapshot, since 40 of them nearly fill a machine's disk. | On 160 processes, the simultaneous snapshots raised the p99 of execution to 10.7 s in a phase with liars. |
| Each load machine [prefers](../docs/spec/clients.md#sending) up to 256 entry nodes that have delivered receipts. | Liars and dead nodes get less of the load than their share. |
| One machine stopped responding at some time after 300 s, for an unknown reason. | Its 40 nodes are missing from the later figures and add to the faults. Ten of them had been restarted and are not known to have voted. |

Seven groups finished their DKG and became active, but no beacon selected one among the 200. Another run covers that.

### Other runs of 10,000

250 machines with only 3 cores, 200,000 accounts and 500,000 items. None had a violation.

| Commit | Setup | Result |
| --- | --- | --- |
| `0e5ba16` | 8 groups, 300 tx/s, churn, 240 s | p99 7.16 s. Two new groups of 400 activated; both were selected, and signed 4 beacons. |
| `fa92174` | 600 tx/s, all faults, 405 s | **A bad run.** p99 was 13 s when healthy. From the restart on the chain never drained its backlog: 114,463 of 243,000 transactions had no outcome, and the final check timed out. |
| `5bfd045` before a rebase | 600 tx/s, 100 s | p99 7.8 s healthy and 7.7 s with 30% killed |

[The journal](ten-thousand-validators.md) has the causes of the bad run, and their fixes.

### The current code on 1,000 processes

The reference run precedes the current item table, heap trimming, backlog order, subscriber limit and client retry limit. All but the last ran on 25 small machines with 40 processes each, the reference state, a DKG in progress and 3,000 tx/s. The plan has 30 healthy seconds, a 50/50 partition of 35 s, and 55 s after the heal. `b0cc6c9` ran on the same machines, and lacks those changes.

| Measure | `b0cc6c9` | `7233b56` |
| --- | --- | --- |
| Healthy: p99; CPU | 6.63 s; 0.067 | 6.62 s; 0.067 |
| Memory of the median node, healthy; after the heal | 227 MiB; 265 MiB | 192 MiB; 225 MiB |
| Resume | 6.3 s | 5.6 s |
| Sent in the partition, p50 / p99 | 34.9 s / 50.0 s | 38.6 s / 57.8 s |
| Sent 5 to 15 s after the heal, p50 / p99 | 17.9 s / 31.0 s | 11.0 s / 30.1 s |

7,000 tx/s saturates these machines. At that rate and `819160c`, with 30% killed after 40 s, all 629,994 transactions got a receipt. The p99 was 26.8 s for those sent before the kill, and 33.3 s for those sent after it.

## Growth

Small machines, with the reference state and 3,000 tx/s unless stated. Runs last 90 to 200 s, at commits from `e5ce935` to `8a68c0d`.

| Processes | Machines | Variation | p50 | p99 | Sealed to final | CPU | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 5 | | 3.54 s | 6.00 s | 0.66 s | 0.058 | 243 MiB |
| 400 | 10 | | 4.02 s | 6.51 s | 0.79 s | 0.059 | 237 MiB |
| 2,000 | 50 | | 4.16 s | 6.66 s | 0.95 s | 0.058 | 240 MiB |
| 100 | 5 | 20 million accounts | 3.59 s | 6.05 s | 0.68 s | 0.060 | 1,059 MiB |
| 102 | 6 | 2 s rounds | 2.07 s | 3.14 s | 0.79 s | 0.077 | 229 MiB |
| 100 | 10 | 7,500 tx/s | 4.06 s | 6.63 s | 0.84 s | 0.128 | 300 MiB |
| 102 | 6 | 9,000 tx/s: **not sustained** | 17.6 s | 60.7 s | 1.02 s | 0.160 | 319 MiB |
| 400 | 20 | 12,000 tx/s for 60 s of 200 s | 6.64 s | 29.8 s | 0.89 s | 0.096 | 293 MiB |

At 9,000 tx/s the busiest uplinks are at their cap and the chain finalizes 6,900 tx/s. In the rush, 18% of the transactions got failure receipts, against the usual 1%. Its p99 was back within 7 s after 20 s.

A run of 720 s with 24 processes on one small machine covers a snapshot and a full replay set: p99 6.56 s, 0.077 cores and 281 MiB. Each of its nodes serves four times as many clients as one of 100 does. A node that was then killed had recovered its state after 4.4 s and voted after 7.5 s.

## One large machine

Three alternating runs of each commit on an otherwise idle machine. Cells give the median and the range. `63d9f12` is the [baseline](baseline.md); its devnet gives every item a distinct name.

| Network | Commit | p50 | p99 | CPU | Memory |
| --- | --- | --- | --- | --- | --- |
| 100 processes, reference state, 3,000 tx/s, 120 s | `63d9f12` | 3.84 s (3.82 to 3.93) | 6.31 s (6.30 to 6.40) | 0.104 | 381 MiB |
| | `e5ce935` | 3.58 s (3.55 to 3.60) | 6.05 s (6.02 to 6.06) | 0.105 | 232 MiB |
| 600 processes, 4 groups of 400 from 128 dealers, 300 tx/s, 300 s | `63d9f12` | 4.07 s (3.99 to 4.45) | 6.60 s (6.48 to 12.65) | 0.024 | 33 MiB |
| | `cd2ce7c` | 3.71 s (3.70 to 3.72) | 6.19 s (6.17 to 6.23) | 0.024 | 34 MiB |

The same method for a backlog. The rush is `bench --rate 3000 --duration 150s --rush 12000:20s:60s` on 60 processes with the reference state. The schedule is `partition-liars` with seed 3912008121, as [below](#faults).

| Measure | `b0cc6c9` | `af9a650` |
| --- | --- | --- |
| Rush, p50 | 11.0 s (7.9 to 11.3) | 6.9 s (6.3 to 7.6) |
| Rush, p99 | 49.6 s (36.4 to 54.6) | 42.4 s (33.8 to 50.3) |
| Rush, failure receipts | 30% (24 to 32) | 22% (20 to 25) |
| Rush, time until the p99 is within 7 s | 40 s (30 to 40) | 30 s (20 to 30) |
| Schedule, resume | 17.6 s (5.1 to 26.8) | 4.8 s (4.5 to 5.0) |
| Schedule, p99 | 37.6 s (37.2 to 39.9) | 40.0 s (39.7 to 46.1) |
| Schedule on 9 cores, resume | 28.0 s, and twice over 30 s | 8.8 s (6.5 to 14.5) |

Nine cores cannot execute that load for 100 processes, so **all six of those runs failed**, with 26 to 41% of the transactions still waiting at the end.

On a second large machine, which has IFMA, the same 100 processes at `8a68c0d` used 0.053 cores in a run of 50 s, with a p99 of 6.05 s. Why the first machine needs twice that is not known.

1,000 processes with groups of 400, 20,000 accounts and 300 tx/s, at `8a68c0d` on a machine that other jobs shared: p50 4.46 s, p99 7.01 s, 0.019 cores and 31 MiB, at most 34 MiB.

16 processes on one small machine, at `63d9f12` and 3,000 tx/s for 300 s: p50 3.50 s and p99 5.96 s. They kept going with 4 killed, paused with 6 killed, and resumed when those returned.

## Memory

8 processes without `--index` on 8 cores of a shared large machine, with the reference state and `bench --rate 3000 --duration 730s --rush 12000:330s:60s`. Both builds ran in one network, on two nodes each. Cells give the range in MiB.

| Heights | `b0cc6c9` | `5a8754c` |
| --- | --- | --- |
| 3 | 194 to 195 | 166 |
| 58 to 68 | 273 to 279 | 233 to 247 |
| Peak, in the rush | 373 to 377 | **330 to 366** |
| 138 to 148 | 373 to 374 | 254 to 290 |

[Extrapolated](resident-memory.md) to 10,000 validators, that is 260 to 275 MiB when healthy, and 280 to 320 MiB after a backlog.

## Key setup

576 processes on 8 or 9 small machines, with 10,000 accounts and 1,000 tx/s. In each run with a DKG, a group of 400 completed it on chain and went on to sign beacons. The flags were `--group-count 1 --group-lifetime 44 --dkg-phase-length 8 --activation-delay 2`.

| Run | Commit | p99 | A member's CPU for a DKG, median and maximum |
| --- | --- | --- | --- |
| No DKG | `4fb3db7` | 6.34 s | |
| Healthy | `4fb3db7` | 6.37 s | 2.35 s, 3.07 s |
| 30% killed | `4fb3db7` | 6.60 s | 1.67 s, 2.24 s |
| 30% silent and censoring in the DKG, with invalid signature shares | `4fb3db7` | 8.32 s | 1.67 s, 2.12 s |
| 30% with bad dealings and false complaints, at 2,000 tx/s | `e5ce935` | 8.28 s | 2.07 s, 3.55 s |

In the last run exactly the 172 liars were slashed, two DKGs were discarded, and the third activated at height 102.

## Faults

```sh
dervanta faults --schedule NAME --nodes 100 --rate 3000 --wan
```

Every [schedule](../docs/testing/fault-testing.md#schedules) passed at `741a943`, on 16 cores of a shared large machine. Resume is the time from the repair to the receipt of a new transaction.

| Schedules | Result |
| --- | --- |
| `healthy`, `kill-minority`, `rolling-kill`, `small-groups`, `late-genesis-validator`, `old-safety-log`, `missing-safety-log`, `old-data`, `empty-data` | No pause; p99 at most 6.6 s |
| `liars` | No pause; p99 11.6 s, and 11.8 to 22.8 s in four runs at `9a8dee8` |
| `partition-70`, `pause`, `partition-50` | Resume after 5.2, 5.4 and 5.8 s |
| `partition-liars` | 4.6 s with seed 3912008121, and 5.0 s with another |
| `kill-quorum`, `group-at-threshold`, `lost-logs-recovery` | 8.6, 12.0 and 14.0 s |
| `restart-all`, `resubmit` | 19.3 to 20.9 s |

| Other test | Setup | Result |
| --- | --- | --- |
| `group-at-threshold` | 700 processes with groups of 400, 100 tx/s, `8a68c0d` | No beacon with 200 members and 500 validators running. A receipt 7.1 s after one member returns. |
| `turnover` | 50 validators and 300 tx/s, without delays, `741a943` | Every genesis validator and group is replaced within 310 s. The longest gap between blocks is 1.2 s. |
| Power loss | 14 processes on 7 two-core machines, 2 s rounds, 1,000 tx/s, `cd2ce7c`. Six single machines, and three times all of them, lose their unsynced writes. | All 200,000 transactions have a receipt. No conflicting vote; equal state roots. |
| Empty disk | 10 processes on a shared large machine, reference state, 3,000 tx/s, one height after a snapshot | Voting after 18.6 s. Installing the snapshot peaked at 786 MiB, with distinct item names. |
| Reads | `bench-reads` against one of 4 nodes with 2 million accounts, on a shared large machine | Repeats differ by up to a factor of 1.8. Saturating a core delays commits by about 1 ms. |
