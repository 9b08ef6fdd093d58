# Where the time goes at 10,000 validators: `ff5317c1`

The main job is a purchase or trade, from its submission to a verified receipt. A model testing the limits ran it once for each round interval. This entry records its measurements, which I did not repeat.

**At 3,000 tx/s the network stalled without any fault, and did not recover.** No answer was wrong, but the load's final check of receipts never finished.

## Set-up

10,000 processes ran on 250 AMD EPYC hosts with 8 cores and AVX-512 IFMA, in eight regions with 0.1% loss. The state had 2 million accounts and 5 million items, and every batch came from a new player. The build also logged each stage's time. Other tenants took 11% of the hosts' CPU time, which left a validator at most 0.125 core. With 500 ms rounds, the chain launched only while the delay between regions was off.

## Duration and limit

The limit of the p99 is 99% of a round, plus 0.49 s for two votes over direct links with no CPU time.

| Round interval, load | p50, s | p99, s | Limit, s |
| --- | --- | --- | --- |
| 500 ms, 300 tx/s | 1.51 | 2.19 | 0.98 |
| 500 ms, 1,000 tx/s | 1.63 | 2.44 | 0.98 |
| 500 ms, 3,000 tx/s | 57 | Infinite | 0.98 |
| 5 s, 1,000 tx/s for 10 s | 3.92 | 7.34 | 5.45 |
| 5 s, 3,000 tx/s, first 30 s | 5.79 | 10.23 | 5.45 |
| 5 s, 3,000 tx/s, all 45 s, with a burst at their end | 6.60 | 117 | 5.45 |

## Phases

Each cell has the milliseconds from a block's timestamp until half, 90% and all of the validators had finished, in the median height. The last two columns end before their stalls, except for the last validator.

| Phase | 500 ms, 1,000 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| Header | 127; 209; 8,785 | 164; 279; 46,558 | 150; 263; 5,024 |
| Verified block, among those that voted in time | 148; 228; 939 | 226; 429; 2,313 | 224; 402; 1,792 |
| Prepare certificate | 411; 476; 9,438 | 788; 1,219; 41,016 | 1,287; 1,543; 132,169 |
| Commit certificate | 626; 685; 11,503 | 1,254; 1,600; 50,524 | 1,812; 1,996; 146,066 |
| Execution | 643; 713; 12,325 | 1,300; 2,536; 54,849 | 1,924; 3,091; 155,287 |
| State certificate | 783; 843; 11,781 | 1,537; 2,360; 53,491 | 2,148; 3,091; 73,657 |

## Activity

These are milliseconds for each validator and height, as means over all validators, and not only the first 90%. A validator's threads overlap.

| | 500 ms, 1,000 tx/s | 500 ms, 3,000 tx/s | 5 s, 3,000 tx/s |
| --- | --- | --- | --- |
| Length of a height | 790 | 1,400 | 5,000 |
| Computing in the replica | 23 | 28 | 52 |
| Verifying signatures | 11 | 52 | 159 |
| Executing | 10 | 29 | 112 |
| Other computing | 6 | 10 | 35 |
| Sending, receiving and lane logic | 19 | 56 | 178 |
| In fsync | 19 | 44 | 74 |
| Replica waits for a core | 140 | 304 | 645 |
| Peer thread waits for a core | 119 | 588 | 1,520 |
| Replica waits for a message or the next round | 627 | 1,068 | 4,303 |
| From header to state certificate | 656 | 1,373 | 1,998 |
| CPU time in that interval, of the five validators on a core | 300 | 1,075 | 1,770 |
| Idle share of a host | 31% | 13% | 20% |

A fit to the two light loads gives 53 ms of CPU time for each height and 20 µs for each transaction. The estimated limits are 10 ms and 8 µs. At 3,000 tx/s that is 0.124 core, which is all that a validator had.

## The long tail

The last validators were on slower machines. The tenth of the hosts that lost most time to other tenants held over half of the slowest 10%, and 89% to 98% of the slowest 1%. No quorum waits for them, but their timeouts opened standby terms for everybody.

## Conclusion

The validators are busy, so each needs less to do. The disk is no bottleneck. The stall is a separate fault of coordination: a late batch started defences that added work at all 10,000 validators, and nothing slowed the producers down.
