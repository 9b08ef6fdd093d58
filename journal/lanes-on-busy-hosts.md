# Lanes on busy hosts

This entry describes the work that `6fc5bbb7` keeps. The next commit reverts it, and later ones took only its fixes and checkers.

## Problem

With 40 processes on each host, version 4 was [slower than version 3](full-size-run-of-version-4.md), and did not recover from a burst. Two of its features take a late batch as evidence against a producer, and answer with more traffic. On busy hosts every batch is late.

## The region's lane

Each suspect got a switch, and a run of 60 s on 640 processes at 3,000 tx/s.

| Variant | Duplicates among the entries of lanes | p99 |
| --- | --- | --- |
| As it was | 16% | 2.64 s |
| No preference for the region's lane | 5% | 2.94 s |
| Longer timeouts, narrow retries, later hedging, no avoidance and fewer standby terms | 25% | 3.02 s |
| Both | 0.1% | 2.73 s |

I had expected the retries to matter most. The preference does: a player's five nodes judged from their own delays whether to use it, and disagreed. The latencies differ by less than the runs' noise, as these hosts had about 10% idle.

| Option | Assessment |
| --- | --- |
| Delete the preference, which [gains 30 to 40 ms](lane-routing.md) | Built, and not kept. `late_batches_cause_few_duplicates_under_a_high_load` rose from 135% to 164% of copies. |
| Use it only while the timestamps of final blocks are timely | Chosen. All nodes have the same timestamps. |

## Standby terms

A burst of 8,000 tx/s for 20 s, between phases at 3,000, ran alternately on the same 640 processes.

| | Without the rule | With it |
| --- | --- | --- |
| p99 before the burst | 5.7 and 4.9 s | 3.0 and 2.9 s |
| Without an outcome, of 400,000 | 135,456 and 139,771 | 914 and 939 |
| p99 from 40 to 60 s after the burst | Infinite | 8.5 and 8.4 s |
| Entries in standby terms | 27% | Under 1% |

The rule: a node whose verification is late reveals no ticket, waits four times as long before it calls a lane silent, and ignores a lane's stability. Its price is that disabled producers cost more on busy hosts.

The committed rule is weaker than the measured one, and I did not repeat that run. It needs two late verifications, because a paused process has one, which took the simulated p99 with chosen victims to 6.6 s. It also leaves the retries wide, since narrow ones failed `keeps_goodput_when_verification_is_the_bottleneck`. Taking many duplicates as further evidence failed the victims' test too.

## Retries, still open

The run at 10,000 had mostly duplicates in its backlog. `known_issue_duplicates_prolong_a_backlog_on_busy_nodes` reproduces that in the lanes' simulated network. Each change below applies only while the node lacks CPU time.

| Change | Copies | Final, of the last 4,000 entries |
| --- | --- | --- |
| None | 479% | 1,814 |
| An unverified batch stops attempts without a time limit | 366% | 1,992 |
| Full lanes keep their order | 466% | 1,898 |
| A batch covers its entries for any number of heights | 522% | 1,631 |
| Retries wait 12 s | 134% | 3,924 |
| All four | 120% | 4,000 |
| Retries wait up to 12 s, while the shortage lasts (`fa86b6f3`) | 156% | 3,510 |

The last one is reverted, and has not run on real processes. I reverted it because `receipts_arrive_within_5_s_while_all_victims_are_replaced_at_once` reached 5.4 s with it, and that was a wrong inference: the test had the same figure without it. Victims that are paused twice collected two late verifications. A verification now does not count if the data path went unpolled for `2 D` during it, and the test passes unchanged. The prototype is the next thing to measure on busy hosts, with censors, whose victims it would delay.

## Where the duplicates come from

With the [capacity](lane-capacity.md), that test has 129% of copies, against a bound of 110%. I classified its 5,800 duplicates, and changed nothing.

| Duplicates | Cause |
| --- | --- |
| 3,400 | Within 2.5 s of the silence, wide retries reach the silent producers, which publish them unseen. Those batches become final when the silence ends. |
| 2,000 | Two standby terms hold the entry. Its five entry nodes choose their terms at different times. |
| 400 | Others |

Each of the first two alone uses up the bound. A producer could stop once no neighbour's tip names its batches, but most of the retries arrive before any safe timeout for that.
