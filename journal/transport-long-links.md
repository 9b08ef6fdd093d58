# Transport: long and lossy links

## Problem

The transport had only run on loopback, where the kernel's queue drains at once and nothing is lost. On a link of 200 ms
with 1% loss, TCP carries about 100 kB/s, and the 144 KiB that the transport let ahead of a vote took over a second.

The link figures below are from pairs of processes in network namespaces, with 200 ms on packets and cubic, for 40 s.
Delays are beyond propagation. "Before" is `ab81046`, and "after" adds the changes of `f4aa7cd`.

## Votes behind bulk data

A `Control` message every 100 ms, beside an endless `Bulk` transfer. Ranges are over three pairs.

| Loss | Version | p50 (ms) | p99 (ms) | Bulk (kB/s) |
| --- | --- | --- | --- | --- |
| 0.1% | Before | 210 to 289 | 516 to 580 | 443 to 976 |
| 0.1% | After | 21 to 39 | 201 to 205 | 416 to 937 |
| 1% | Before | 1,068 to 1,321 | 2,071 to 2,805 | 103 to 169 |
| 1% | After | 91 to 107 | 302 to 389 | 97 to 160 |
| 1% | No bulk data, one pair of each | 1 | 304, 410 | |

A lower `TCP_NOTSENT_LOWAT` does not suffice, by our understanding of Linux: a write extends the last unsent segment
whatever the limit. So the connection asks `poll` after every 4 KiB, and holds back the lower priorities until the socket is writable.

A second connection for votes was not built. It would also remove the wait for a lost bulk packet, but the last row shows
that a link with only votes has the same p99, because a lone lost packet is detected late. It would gain 0.1 s in the
median during a sync, and add up to 200 connections to a node.

## Warm links

A burst of 250 kB every 5 s, p50 in ms, one pair with each version:

| Loss | Idle in between | With 100 bytes every 100 ms |
| --- | --- | --- |
| 0.1% | 814, 830 | 15, 25 |
| 1% | 1,841, 2,142 | 1,005, 1,019 |

We had expected no gain, since Linux also shrinks a window that is not used. The gain is large, but it was not built:
it costs 10 messages a second for each link, and a lane already sends on its long links every 200 ms, which is below their
retransmission timeout. Use it if periodic bursts ever return to a long link.

## Expiry, dead peers and redials

- A queue held up to 8 MiB of lane data for a peer, which is 33 s of a 2 Mbit/s uplink. Lane messages now expire after 2 s.
  We expected that to fix the recovery after 40 s of such uplinks. It did not: 32 nodes had not recovered 80 s later with
  either version, and forwarded transactions were 38 to 71% of the bytes. Both runs were on an overloaded machine.
- Unacknowledged bytes end a connection after 2 s plus 10 round trips, instead of 10 s. That costs no message, unlike
  quicker pings. Linear retransmission timeouts fit at least seven attempts into it.
- The backoff now runs during a dial, so a partition's timed-out dials follow each other without a gap.

## The whole system

The comparison is inconclusive, because both attempts overloaded their machine.
Three alternating runs of `f4aa7cd` and its parent each had two networks of 48 nodes on 32 cores, at 3,000 tx/s with 1 s rounds, and
6 to 48% late packets. Medians in seconds:

| Phase | Before | After |
| --- | --- | --- |
| Healthy | 12.0, 10.9, 12.6 | 9.6, 7.4, 2.4 |
| 30% silent | 14.7, 15.2, 18.0 | 14.6, 3.5, 2.6 |
| 10% loss | 18.7, 17.6, 17.4 | 20.9, 22.6, 18.9 |

The host withheld less CPU in the "after" runs, which may explain the first two rows. One run of each, side by side with 24
nodes at 1,000 tx/s, gave equal CPU use, 1.94 and 1.93 s at 1% loss, 2.33 and 2.43 s with 30% silent, and 8.9 and 10.5 s at
10% loss. So the new version was slower at 10% loss in all four pairs. Expired batches that must then be pulled, or connections
that time out, were the suspects.

Temporary switches at `a3bb2d6` then disabled each alone. Three networks of 16 nodes ran side by side, three times, at
1,000 tx/s with 1 s rounds and 45 s of 10% loss, in which 4 to 20% of the packets were late:

| Variant | Median during the loss (s) | p99 of the sends 15 to 25 s after it (s) |
| --- | --- | --- |
| Both changes | 6.6, 12.7, 11.7 | 7.3, 3.8, 3.9 |
| No expiry | 24.9, 12.3, 9.4 | 16.6, 3.2, 4.7 |
| Acknowledgement timeout of 10 s | 15.6, 34.9, 15.7 | 14.9, 13.1, 4.2 |

Neither suspicion held. The short timeout was better in all three, presumably because a new connection replaces one that is
deep in its retransmission backoff. Expiry has no effect that these runs can resolve, and stays because it bounds a queue's age.

## Addresses and guests

Refusing internal addresses needs a definition of a private chain. A flag would break every existing devnet, or be unsafe by
default. The node's own address fails for observers, and for host names that resolve to 127.0.1.1. Any one genesis address
lets a single validator decide. A majority of a fixed sample of the registry needs no setting, and 30% cannot produce it.

A ban of a guest's key is worth little, as keys are free, so it now costs the source address and no slot. Evicting the oldest
guest for every newcomer was rejected: anybody could then disconnect every observer.
