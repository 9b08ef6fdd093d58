# Closing draws while lanes fail

## Problem

A purchase that is sent 2 s before a close has 5 s to reach a block. Only a gap between blocks extended that. Lost producers, censors and full lanes delay purchases without any gap: one run with paused producers lost about 8,450 of them.

## Options

| Option | Judgement |
| --- | --- |
| A longer tolerance | Delays every draw's winners, also on a healthy chain. |
| Wait while a block names few lanes | An idle chain with short rounds always does. |
| Treat congestion as a gap | One faulty producer could delay every draw by 57 s. |
| **Close 10 s late while blocks name a standby term or a full lane** | A healthy chain loses nothing. The header suffices, so the audit and the replay need no schedule of terms. Clients' expiries already allow those 10 s. |

After a real gap, congested blocks renew its grace period, since its backlog can take longer than 10 s to drain.

## Results

Applied purchases among those sent 2 to 3 s before a close. One emulation each at `ed399e11`, with eight regions and 3,000 tx/s, on 32 shared cores.

| Fault | Nodes, round | Purchases | Applied |
| --- | --- | --- | --- |
| Each producer is paused | 32, 500 ms | 6,618 | 99.92% |
| The same | 32, 5 s | 6,646 | 100% |
| 30% are killed | 24, 500 ms | 3,056 | 100% |
| 10 nodes are paused for 30 s, which stops the chain | 24, 500 ms | 645 | 98.45% |

The last row misses the goal of 99%. Its 10 lost purchases expired, after a last answer of `draw_closed`, and none failed in a block. A client kept five attempts until the request timeout of 5 s, and nodes refuse a purchase 1.5 s after the close. Five of 24 nodes are all among 10 paused ones for 0.6% of the sends, and one send of the generator holds many purchases. A second run of the unchanged client applied all 1,151, which fits the loss of a single send. Clients now use eight nodes once none has accepted for 1 s, which makes that 0.006% (computed).

A backlog that slow uplinks or CPUs cause fills no segment, so this rule does not see it. Batches have a backlog flag, but the audit and the replay compute the closing time from headers, so a segment would have to repeat the flag.
