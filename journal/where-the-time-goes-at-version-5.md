# Where the time goes at 10,000 validators with version 5

These measurements of the release `9a6365ba` set the order of the work on version 6: the halt under a flood, then [verification shards](verification-shards.md), then the data path and the cost of a height.

**The release carries 3,000 tx/s at a p99 of 2.13 s, and has no capacity beyond about 6,000. Liars halt it, and paused role holders halve its goodput.** No run had a fork, a wrong answer or an unexpected exit. The final check of receipts did not finish in the halt.

## Set-up

Every figure is one run. A host had 8 virtual cores and 40 validators, in eight regions with 0.1% loss, an MTU of 1,500 and cubic. The state had 2 million accounts and 5 million items, and the load came from new players. The 250 hosts were EPYC of family 25 with AVX-512 IFMA, with 5% stolen time. The 24 hosts were of family 26, with 10%.

A **prototype** let each validator verify an eighth of the batches and a secret 1/32, from a chosen second of the run on. It measured that cost only, and had no certificate rule and no fraud proofs.

## Duration and limit

The limit of the p99 is 99% of a round, plus 0.49 s for two votes over direct links without CPU time.

| 10,000 validators, 500 ms rounds | p50 / p99, s | Limit | Receipts a second | A validator's cores | Hosts idle |
| --- | --- | --- | --- | --- | --- |
| Release, 300 tx/s | 1.34 / 1.88 | 0.98 | | 0.056 | 51% |
| Release, 3,000 | 1.53 / 2.13 | 0.98 | all | 0.097 | 32% |
| Prototype, 3,000 | 1.39 / 2.07 | 0.98 | all | 0.081 | 38% |
| Prototype, 6,000 | 1.66 / 2.35 | 0.98 | all | 0.102 | 27% |
| Prototype, 9,000 | 3.08 / 4.80 | 0.98 | 8,200; the rest drained in 5 s | 0.121 | 15% |
| Prototype, 3,000, 30% killed | 2.18 / **5.37** | 1.10 | all | 0.088 | 49% |
| They return; 94 of 3,000 did not vote again | 1.81 / 3.33 | 0.98 | all | 0.115 | 22% |
| Public roles paused | **18 / infinite** | | **1,285** | 0.094 | 25% |
| The 20 s after that | **13 / infinite** | | **1,920** | 0.123 | 11% |

| Release, 5 s rounds, p50 / p99 in s; the limit is 5.44 | 10,000 validators at 3,000 tx/s | 960 at 2,000 |
| --- | --- | --- |
| One-minute epochs, 600 joins or exits an hour, two key setups at a time | 4.2 / 6.7 | 3.8 / 6.3 |
| Every node also writes a snapshot | 4.3 / 6.9 | 3.9 / 6.4 |
| 30% split ranks, censor, withhold and deal bad shares, without the last three rounds | 6.7 / **17.5** | 4.8 / 8.8 |
| 30% flood shares, split views and send invalid shares and votes | **One block, then none in 70 s** | 6.7 / 11.1 |

| 960 validators, 500 ms rounds | Release | Prototype | Release without IFMA | Prototype without IFMA |
| --- | --- | --- | --- | --- |
| p50 at 3,000 tx/s, alternating, s | 1.37, 1.55, 1.45 | 1.29, 1.41, 1.26 | 1.77, 1.68 | 1.30, 1.31 |
| p99 | 2.09, 2.31, 2.17 | 2.05, 2.88, 1.73 | 3.30, 2.90 | 2.73, 1.83 |
| p99 at 6,000 | 2.97 | 2.47 | infinite | 2.52 |
| p99 at 9,000 | 10.1 | 2.98 | | 6.23 |
| Highest goodput | 8,200 | 11,300 | 4,800 | 9,800 |

"Without IFMA" is the option `reference_verifier` on the same hosts. Older processors are slower than that.

## When the validators finished

Milliseconds from the block's timestamp until 50% / 90% / the last of the 10,000, in the median height.

| Stage | Release, 300 tx/s | Release, 3,000 | Prototype, 9,000 | Release, 5 s rounds | The same with split ranks |
| --- | --- | --- | --- | --- | --- |
| Header | 103 / 161 / 665 | 111 / 163 / 20,158 | 120 / 187 / 32,763 | 85 / 155 / 69,749 | 123 / 190 / 38,769 |
| Block verified | 118 / 172 / 474 | 141 / 211 / 479 | 172 / 427 / 902 | 137 / 245 / 619 | 380 / 781 / 2,700 |
| Prepare certificate | 300 / 338 / 2,488 | 381 / 437 / 15,779 | 688 / 775 / 24,777 | 586 / 651 / 66,960 | 2,019 / 2,122 / 45,680 |
| Commit certificate | 469 / 508 / 75,446 | 576 / 622 / 220,932 | 953 / 1,036 / 94,127 | 881 / 952 / 81,104 | 2,667 / 2,742 / 79,715 |
| State certificate | 605 / 631 / 51,058 | 736 / 777 / 27,738 | 1,209 / 1,367 / 50,113 | 1,159 / 1,270 / 77,419 | 3,349 / 3,529 / 63,090 |

## What they did meanwhile

Means for one validator and height, in ms, with 500 ms rounds. Threads overlap.

| | Release, 300 tx/s | Release, 3,000 | Prototype, 3,000 | Prototype, 9,000 | Roles paused |
| --- | --- | --- | --- | --- | --- |
| Length of a height | 620 | 731 | 716 | 1,372 | 2,553 |
| Computing: replica / signatures / ledger | 15 / 3 / 3 | 16 / 20 / 17 | 16 / 5 / 18 | 20 / 20 / 65 | 51 / 18 / 41 |
| Sending and receiving, with the lanes' logic | 9 | 13 | 13 | 44 | 108 |
| In fsyncs | 12 | 24 | 21 | 46 | 30 |
| The replica waits for a core | 54 | 97 | 82 | 191 | 370 |
| The replica waits for messages or the round's end | 550 | 618 | 618 | 1,161 | 2,132 |

The differences give 32 ms for a height, and 18.9 µs for a transaction: 8.4 for signatures, 7.1 in the ledger, 1.9 for peers and 0.9 for writes. The prototype needs 11.8 µs, with 0.8 for signatures.

## Why the last were last

Their machines were slow. The tenth of the hosts with the most stolen time held 80 to 100% of the slowest 1%. About five hosts also opened 600 to 1,100 connections a second, against a mean of 40 to 100, and some stayed tens of heights behind.

## Obstacles

| Situation | Obstacle | Measurement |
| --- | --- | --- |
| Low load | The protocol's path | Hosts are half idle, and the replica waits for 550 of 620 ms. |
| High load | CPU time: signatures, then the ledger and the peers' thread | The ledger's thread spends 13% in SHA-256, 12% in the allocator and 10% in the kernel. |
| About 11,000 tx/s | The hosts' links, at about 100,000 segments a second | 9,000 tx/s take 93,000, and an idle chain 38,000. |
| Paused roles | The data path's retries | A block held 2.4 entries for each receipt, half of the batches were pulled, and 44 to 76% of the purchases before a close counted. |
| 30% killed | Dead roles and redials | A height took 1.25 s, and a host opened 820 connections a second. |
| 30% withhold | The tail, since a quorum needs 95% of the correct votes | The 6,667th body took up to 5.1 s. |

Even in health, 3% of the transactions got a 429 from some node.
