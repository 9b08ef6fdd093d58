# The uplink estimate and the declared capacity

## Problem

Every node assumed an uplink of 100 Mbit/s. A third of the mixed fleet has 25 Mbit/s, and a tenth accepts no connection, yet each could become a producer, gateway or collector.

## Options

| Signal | Result |
| --- | --- |
| Queue delay from `TCP_INFO` alone | Rejected on paper. One push of 100 kB to ten subscribers queues for 80 ms at 100 Mbit/s, at any mean load. The delivered rate would then lower the budget of a healthy node. |
| A standing backlog alone | Rejected on paper. Three peers that read slowly, or a snapshot download, can hold most of a lightly loaded node's bytes. |
| **Both: a backlog for most bytes, and congestion on most links** | Kept, for lowering the estimate. |
| **A burst of padded pings** | Kept in addition. At 3,000 tx/s a slow node rarely saturates, so it would learn its rate only as a producer at the peak. |

A busy processor also delays pongs, so a burst only distinguishes rates below 50 Mbit/s, and a low one must repeat.

## Numbers

32 nodes on the emulator of a shared machine, of which 10 had 25 Mbit/s and 1% loss.

- In two runs, no node with 100 Mbit/s declared a lower capacity. The 3 nodes without inbound connections declared 0, and 9 slow nodes declared 7 to 25.
- The lowest value was a wrong guess: that a ping of 12 kB always fits the congestion window. After a loss it does not, and a node whose links are all long measured 7 to 13. The extra delay now omits whole round trips on long links.
- With 5 s rounds, four slow nodes later lowered their capacity to 14 to 17. The probable cause is that the receipts after each block share the uplink, and the transport does not count them.

## Dialability

The absence of inbound connections proves nothing, because a restarted node usually dials all its neighbours before they redial it. It therefore asks them to dial. They stop after the handshake's first exchange, since a complete one would replace the working connection.

## The mixed fleet

The p99 in seconds, on 32 emulated nodes at 3,000 tx/s with epochs of 10 s, on a shared machine. Each row is one run, in which 6 nodes crash.

| Rounds | Commit | Crashes | Healthy | First 35 s | Next 25 s | Late packets, at most |
| --- | --- | --- | --- | --- | --- | --- |
| 500 ms | `4468ef83` | With resets | 1.91 | 2.90 | 2.34 | 0.5% |
| 500 ms | `c97e9362` | Silent | 1.57 | 2.24 | 2.31 | 0.5% |
| 5 s | `4468ef83` | With resets | 6.51 | 6.35 | 6.51 | 4.9% |
| 5 s | `c97e9362` | Silent | 6.23 | 8.16 | 6.25 | 9.1% |

In the second run the slow nodes last declared 15 to 33. Among 14 nodes with 100 Mbit/s at 15,000 tx/s, none lowered its capacity.

Three runs at `9d59d59c` or just after did not repeat the two misses. The 30 s after the crash had 1.97 s with 500 ms rounds and resets. With 5 s rounds and silent crashes they had 6.82 s at 1% late packets, and 7.24 s at 71%; the 10 s before that crash had 8.91 s. The cause of the misses was not isolated.

## A slowed uplink that only responses fill

Clients' sockets are not sampled, so no backlog showed. A queue that stands for 2 s while clients get most bytes now restarts the bursts. Lowering the estimate directly would mistake each block's receipts for a slow link, so that happens only above half the estimate, where no burst is sent, and with losses on most links. Only unit tests cover this.
